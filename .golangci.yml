version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - depguard # imports point downward
    - errorlint # wrapped errors are matched with errors.Is and errors.As
    - gocognit # functions stay readable
    - lll # lines have at most 120 columns
    - misspell
    - nolintlint # every suppression names its linter and its reason
    - revive # exported names have comments
    - unconvert
  settings:
    gocognit:
      min-complexity: 30
    lll:
      line-length: 120
      tab-width: 4
    nolintlint:
      require-explanation: true
      require-specific: true
    depguard:
      # The layers are those of the table in docs/internals/architecture.md.
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/rpc, desc: a higher layer }
        foundation:
          files: ["**/internal/{base,rpc}/**", "!$test"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/cluster, desc: a higher layer }
        multiraft:
          files: ["**/internal/multiraft/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb, desc: Raft knows nothing about files }
            - { pkg: github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb, desc: Raft knows nothing about files }
            - { pkg: github.com/vulcan-fs/vulcan/internal/meta, desc: Raft knows nothing about files }
        without-fuse:
          files: ["**/internal/fsclient/**", "${base-path}/client/**", "!**/internal/fsclient/fuse/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/fsclient/fuse, desc: only the mount knows FUSE }
            - { pkg: github.com/hanwen/go-fuse, desc: only the mount knows FUSE }
        # Each remaining rule lists the packages that may import one layer.
        metadata-node:
          # A backup file has the metadata node's records, which a restore can divide among more shards.
          files: [$all, "!$test", "!${base-path}/cmd/**", "!**/internal/{daemon,meta,multiraft,testing,tools/backupfile}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/meta, desc: use RPC }
            - { pkg: github.com/vulcan-fs/vulcan/internal/multiraft, desc: use RPC }
        storage-node:
          files: [$all, "!$test", "!${base-path}/cmd/**", "!**/internal/{daemon,storage,testing}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/storage, desc: use RPC }
        client:
          files: [$all, "!$test", "!${base-path}/{cmd,s3/cmd}/**", "!${base-path}/client/**", "!**/internal/{daemon,fsclient,tools,testing}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/fsclient, desc: a higher layer }
        api-and-processes:
          files: [$all, "!$test", "!${base-path}/{cmd,s3}/**", "!**/internal/{daemon,tools,testing}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/client, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/daemon$, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/daemon/enrollment, desc: a higher layer }
        tools:
          files: [$all, "!$test", "!${base-path}/cmd/**", "!**/internal/{tools,testing}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/tools, desc: a higher layer }
        testing:
          files: [$all, "!$test", "!${base-path}/cmd/vulcan-faulttest/**", "!**/internal/testing/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/testing, desc: not part of the product }
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt, goimports]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
