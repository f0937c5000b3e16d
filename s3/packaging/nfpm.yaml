# The contents of the gateway's Debian and RPM packages. packaging/build-packages sets the variables.
name: vulcan-s3
version: ${VERSION}
arch: ${ARCHITECTURE}
maintainer: The Vulcan authors
license: MIT
section: admin
priority: optional
description: |-
  S3 gateway for the Vulcan file system
  Serves directories of a cluster as buckets, under the permissions and quotas of their files.
# That package has the manual, and the command that gives this machine its credentials.
depends: [vulcan]
contents:
  - { src: "${EXECUTABLE}", dst: /usr/bin/vulcan-s3, expand: true, file_info: { mode: 0755 } }
  - { src: s3/packaging/vulcan-s3.service, dst: /usr/lib/systemd/system/, file_info: &data { mode: 0644 } }
  - { src: LICENSE, dst: /usr/share/doc/vulcan-s3/copyright, file_info: *data }
  - { dst: /usr/share/doc/vulcan-s3, type: dir }
