version: "2"

run:
  timeout: 15m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - exhaustive
    - exptostd
    - forbidigo
    - funlen
    - gocognit
    - gocritic
    - intrange
    - makezero
    - mirror
    - misspell
    - modernize
    - nilerr
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - reassign
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        public:
          files: ["**/api/**", "**/client/**", "**/container/*.go", "**/grant/*.go", "**/mono/*.go", "!**/internal/**", "!$test"]
          deny:
            - {pkg: sublet.example/sublet/internal, desc: a public package imports nothing internal}
        cores:
          files: ["**/internal/{node/host,node/envelope,node/reclaim,node/headroom,node/planner,node/keeper,link,base/share,broker,broker/policy,broker/triage,ledger,pki/registry,batch/placement,batch/queue,batch/retry,batch/estimate,batch/gang}/*.go", "**/client/session/*.go", "!$test"]
          list-mode: lax
          allow:
            - sublet.example/sublet/internal/base/patience$
            - sublet.example/sublet/internal/base/share$
            - sublet.example/sublet/internal/batch/placement$
            - sublet.example/sublet/internal/batch/retry$
            - sublet.example/sublet/internal/batch/estimate$
            - sublet.example/sublet/internal/batch/gang$
            - sublet.example/sublet/internal/broker/policy$
            - sublet.example/sublet/internal/ledger$
            - sublet.example/sublet/internal/link$
            - sublet.example/sublet/internal/node/envelope$
            - sublet.example/sublet/internal/node/host$
            - sublet.example/sublet/internal/node/planner$
            - sublet.example/sublet/internal/node/reclaim$
            - sublet.example/sublet/internal/node/headroom$
            - sublet.example/sublet/internal/node/unit$
            - sublet.example/sublet/internal/pki/registry$
            - sublet.example/sublet/internal/service$
          deny:
            - {pkg: sublet.example/sublet/internal, desc: a core knows no edge}
            - {pkg: net, desc: a core does no I/O}
            - {pkg: os, desc: a core does no I/O}
            - {pkg: syscall, desc: a core does no I/O}
            - {pkg: crypto/rand, desc: a core is deterministic}
        batch:
          files: ["**/internal/batch/**", "!$test"]
          list-mode: lax
          deny:
            - {pkg: sublet.example/sublet/internal/broker, desc: a scheduler reaches the cluster only through the public client}
            - {pkg: sublet.example/sublet/internal/ledger, desc: a scheduler reaches the cluster only through the public client}
            - {pkg: sublet.example/sublet/internal/link, desc: a scheduler reaches the cluster only through the public client}
            - {pkg: sublet.example/sublet/internal/node, desc: a scheduler reaches the cluster only through the public client}
        node:
          files: ["**/internal/node/**", "!$test"]
          deny:
            - {pkg: sublet.example/sublet/internal/broker, desc: a node reaches a broker only through its link}
            - {pkg: sublet.example/sublet/internal/ledger, desc: a node reaches a broker only through its link}
        drivers:
          files: ["**/internal/node/{control,sandbox,rundir,proc,decoy,collapse,output,scratch}/*.go", "!$test"]
          deny:
            - {pkg: sublet.example/sublet/internal/node/driver, desc: a driver builds on these}
        control:
          files: ["**/internal/node/control/*.go", "!$test"]
          deny:
            - {pkg: sublet.example/sublet/internal/node/sandbox, desc: what limits and kills does not know how a container was started}
            - {pkg: sublet.example/sublet/internal/node/output, desc: what limits and kills does not know how a container was started}
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow: [sublet.example/sublet/internal/base, sublet.example/sublet/internal/link, sublet.example/sublet/internal/pki]
          deny:
            - {pkg: sublet.example/sublet/internal, desc: plumbing knows no running part}
        product:
          files: ["**/internal/**", "!**/internal/lab/**", "!**/membertest/**", "!**/kubetest/**", "!**/podrig/**", "!$test"]
          deny:
            - {pkg: sublet.example/sublet/internal/lab, desc: the product knows nothing of the test fleet}
        audit:
          files: ["**/internal/lab/audit/**", "!$test"]
          list-mode: lax
          allow: [sublet.example/sublet/internal/lab/audit, sublet.example/sublet/internal/lab/kit, sublet.example/sublet/internal/pki]
          deny:
            - {pkg: sublet.example/sublet/internal, desc: the audit sees the product only from outside}
        checker:
          files: ["**/internal/lab/judge/check/*.go", "!$test"]
          list-mode: lax
          allow: [sublet.example/sublet/internal/lab/judge/history]
          deny:
            - {pkg: sublet.example/sublet/internal, desc: the checker shares no code with what it judges}
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    exhaustive:
      default-signifies-exhaustive: true
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)|mono\.(Now|Sleep))$
          msg: a core is given the time
    funlen:
      lines: 70
      statements: 50
    gocognit:
      min-complexity: 25
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-return
        - name: error-strings
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: ^(internal/(node/host|node/envelope|node/planner|node/keeper|link|broker|broker/policy|ledger|batch/placement|batch/queue|batch/retry)|client/session)/[^/]+$
      - linters: [forbidigo, funlen, gocognit]
        path: _test\.go$

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [sublet.example/sublet]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
