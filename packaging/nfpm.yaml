# The contents of the Debian and RPM packages. packaging/build-packages sets the variables.
name: vulcan
version: ${VERSION}
arch: ${ARCHITECTURE}
maintainer: The Vulcan authors
license: MIT
section: admin
priority: optional
description: |-
  shared POSIX file system over immutable, content-addressed blocks
  Metadata node, storage node, FUSE mount and administration commands.
recommends: [fuse3]
contents:
  - { src: "${EXECUTABLE}", dst: /usr/bin/vulcan, expand: true, file_info: &program { mode: 0755 } }
  - { src: packaging/mount.vulcan, dst: /usr/sbin/mount.vulcan, file_info: *program }
  - { src: packaging/systemd/*, dst: /usr/lib/systemd/system/, file_info: &data { mode: 0644 } }
  - { src: packaging/monitoring/*, dst: /usr/share/vulcan/, file_info: *data }
  - { src: packaging/samba/*, dst: /usr/share/vulcan/, file_info: *data }
  - { src: "*.md", dst: /usr/share/doc/vulcan/, file_info: *data }
  - { src: docs, dst: /usr/share/doc/vulcan/docs, type: tree }
  - { src: journal, dst: /usr/share/doc/vulcan/journal, type: tree }
  - { src: LICENSE, dst: /usr/share/doc/vulcan/copyright, file_info: *data }
  - { src: copyright, dst: /usr/share/doc/vulcan/LICENSE, type: symlink }
  - src: ${COMPLETIONS}/bash
    dst: /usr/share/bash-completion/completions/vulcan
    expand: true
    file_info: *data
  - src: ${COMPLETIONS}/fish
    dst: /usr/share/fish/vendor_completions.d/vulcan.fish
    expand: true
    file_info: *data
  - src: ${COMPLETIONS}/zsh
    dst: /usr/share/zsh/vendor-completions/_vulcan
    packager: deb
    expand: true
    file_info: *data
  - src: ${COMPLETIONS}/zsh
    dst: /usr/share/zsh/site-functions/_vulcan
    packager: rpm
    expand: true
    file_info: *data
  # RPM removes only the directories that a package lists.
  - { dst: /etc/vulcan, type: dir }
  - { dst: /usr/share/vulcan, type: dir }
  - { dst: /usr/share/doc/vulcan, type: dir }
