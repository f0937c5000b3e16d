version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - depguard # imports point downward
    - errorlint # wrapped errors are matched with errors.Is and errors.As
    - gocognit # functions stay readable
    - misspell
    - nolintlint # every suppression names its linter and its reason
    - revive # exported names have comments
    - unconvert
  settings:
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    depguard:
      # The layers are those of the table in docs/architecture.md.
      rules:
        foundation:
          files: ["**/internal/{base,block,bufpool,config,ctxtime,durablefile,forkjoin,fserr,heapgoal,hlc,pki,placement,proto,rpc,version,watch}/**", "!$test"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/activity, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/blockcache, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/blockclient, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/controlclient, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/leaderclient, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/multiraft, desc: a higher layer }
        multiraft:
          files: ["**/internal/multiraft/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/proto/namespacepb, desc: Raft knows nothing about files }
            - { pkg: github.com/vulcan-fs/vulcan/internal/proto/shardpb, desc: Raft knows nothing about files }
            - { pkg: github.com/vulcan-fs/vulcan/internal/meta, desc: a higher layer }
        mount:
          files: ["**/internal/mount/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/daemon, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/enrollment, desc: a higher layer }
        # Each remaining rule lists the packages that may import one layer.
        metadata-node:
          files: [$all, "!$test", "!${base-path}/cmd/**", "!**/internal/{daemon,meta,multiraft,simulation}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/meta$, desc: use RPC }
            - { pkg: github.com/vulcan-fs/vulcan/internal/meta/, desc: use RPC }
            - { pkg: github.com/vulcan-fs/vulcan/internal/multiraft, desc: use RPC }
        storage-node:
          files: [$all, "!$test", "!${base-path}/cmd/**", "!**/internal/{daemon,simulation,storage}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/storage, desc: use RPC }
        client:
          files: [$all, "!$test", "!${base-path}/cmd/**", "!${base-path}/client/**", "!**/internal/{daemon,filedata,fsclient,localcluster,metaclient,mount}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/filedata, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/fsclient, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/metaclient, desc: a higher layer }
        interfaces-and-processes:
          files: [$all, "!$test", "!${base-path}/cmd/**", "!**/internal/{daemon,mount,backupfile,bench,faulttest,fsck,localcluster,simulation,testcluster,transfer,warmup}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/client, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/daemon, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/enrollment, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/mount, desc: a higher layer }
        tools:
          files: [$all, "!$test", "!${base-path}/cmd/**", "!**/internal/{backupfile,bench,faulttest,fsck,localcluster,simulation,testcluster,transfer,warmup}/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/backupfile, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/bench, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/faulttest, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/fsck, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/localcluster, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/simulation, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/testcluster, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/transfer, desc: a higher layer }
            - { pkg: github.com/vulcan-fs/vulcan/internal/warmup, desc: a higher layer }
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt, goimports]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
