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
      rules:
        foundation:
          files: ["**/internal/{base,bufpool,fserr,hlc,pki,rpc,block,placement,proto,multiraft}/**", "!$test"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/meta, desc: shared layers know no role }
            - { pkg: github.com/vulcan-fs/vulcan/internal/storage, desc: shared layers know no role }
            - { pkg: github.com/vulcan-fs/vulcan/internal/fsclient, desc: shared layers know no role }
        multiraft:
          files: ["**/internal/multiraft/**"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/proto/namespacepb, desc: Raft knows nothing about files }
        servers:
          files: ["**/internal/{meta,storage}/**", "!$test"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/filedata, desc: servers do not import the client }
            - { pkg: github.com/vulcan-fs/vulcan/internal/fsclient, desc: servers do not import the client }
            - { pkg: github.com/vulcan-fs/vulcan/internal/mount, desc: servers do not import the client }
        clients:
          files: ["**/internal/{blockcache,blockclient,controlclient,filedata,fsclient,metaclient,mount}/**", "**/vulcan/client/**", "!$test"]
          deny:
            - { pkg: github.com/vulcan-fs/vulcan/internal/meta/, desc: clients reach servers through RPC only }
            - { pkg: github.com/vulcan-fs/vulcan/internal/storage, desc: clients reach servers through RPC only }
            - { pkg: github.com/vulcan-fs/vulcan/internal/multiraft, desc: clients reach servers through RPC only }
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt, goimports]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
