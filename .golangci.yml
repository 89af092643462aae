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
      # The layers, from the bottom up: words, decisions, edges, running parts, test fleet, harnesses.
      rules:
        public:
          files: ["**/api/**", "**/client/**", "**/container/*.go", "**/grant/*.go", "**/mono/*.go", "!$test"]
          deny:
            - {pkg: sublet.example/sublet/internal, desc: a public package imports nothing internal}
        decisions:
          files: ["**/internal/{host,link,lending,policy,ledger,placement,broker,keeper}/*.go", "!$test"]
          list-mode: lax
          allow:
            - sublet.example/sublet/internal/host
            - sublet.example/sublet/internal/ledger
            - sublet.example/sublet/internal/lending
            - sublet.example/sublet/internal/link
            - sublet.example/sublet/internal/policy
          deny:
            - {pkg: sublet.example/sublet/internal, desc: a decision knows no edge}
        schedulers:
          files: ["**/internal/{scheduler,kube/adapter}/*.go", "!$test"]
          list-mode: lax
          allow:
            - sublet.example/sublet/internal/garbage
            - sublet.example/sublet/internal/jsoncodec
            - sublet.example/sublet/internal/kube/
            - sublet.example/sublet/internal/pki
            - sublet.example/sublet/internal/placement
            - sublet.example/sublet/internal/port
          deny:
            - {pkg: sublet.example/sublet/internal, desc: a scheduler reaches the cluster only through the public client}
        audit:
          files: ["**/audit/**", "!$test"]
          list-mode: lax
          allow:
            - sublet.example/sublet/internal/bench/reserve
            - sublet.example/sublet/internal/pki
          deny:
            - {pkg: sublet.example/sublet/internal, desc: the audit sees the product only from outside}
        nodes:
          files: ["**/internal/{agent,cgroup,linux,node,runner}/*.go", "!$test"]
          deny:
            - {pkg: sublet.example/sublet/internal/broker, desc: a node reaches a broker only through its link}
            - {pkg: sublet.example/sublet/internal/ledger, desc: a node reaches a broker only through its link}
            - {pkg: sublet.example/sublet/internal/member, desc: a node reaches a broker only through its link}
            - {pkg: sublet.example/sublet/internal/server, desc: a node reaches a broker only through its link}
        below-running-parts:
          files: ["**/internal/{host,link,lending,policy,ledger,placement,wire,raftlog,pki,cgroup,runner,settings}/*.go", "!$test"]
          deny:
            - {pkg: sublet.example/sublet/internal/agent, desc: only a higher layer imports a running part}
            - {pkg: sublet.example/sublet/internal/keeper, desc: only a higher layer imports a running part}
            - {pkg: sublet.example/sublet/internal/broker, desc: only a higher layer imports a running part}
            - {pkg: sublet.example/sublet/internal/server, desc: only a higher layer imports a running part}
            - {pkg: sublet.example/sublet/internal/member, desc: only a higher layer imports a running part}
            - {pkg: sublet.example/sublet/internal/scheduler, desc: only a higher layer imports a running part}
        product:
          files:
            - "**/internal/**"
            - "!**/internal/{scenario,machine,baseline,history,check,report,replay,bench}/**"
            - "!**/membertest/**"
            - "!**/kubetest/**"
            - "!$test"
          deny:
            - {pkg: sublet.example/sublet/internal/scenario, desc: the product knows nothing of the test fleet}
            - {pkg: sublet.example/sublet/internal/machine, desc: the product knows nothing of the test fleet}
            - {pkg: sublet.example/sublet/internal/baseline, desc: the product knows nothing of the test fleet}
            - {pkg: sublet.example/sublet/internal/history, desc: the product knows nothing of the test fleet}
            - {pkg: sublet.example/sublet/internal/check, desc: the product knows nothing of the test fleet}
            - {pkg: sublet.example/sublet/internal/report, desc: the product knows nothing of the test fleet}
            - {pkg: sublet.example/sublet/internal/replay, desc: the product knows nothing of the test fleet}
            - {pkg: sublet.example/sublet/internal/bench, desc: the product knows nothing of the test fleet}
        checker:
          files: ["**/internal/check/*.go", "!$test"]
          list-mode: lax
          allow: [sublet.example/sublet/internal/history]
          deny:
            - {pkg: sublet.example/sublet/internal, desc: the checker shares no code with what it judges}
        cores:
          files: ["**/internal/{host,link,lending,policy,ledger,placement,broker,keeper}/*.go", "**/client/session/*.go", "!$test"]
          deny:
            - {pkg: net, desc: a core does no I/O}
            - {pkg: os, desc: a core does no I/O}
            - {pkg: syscall, desc: a core does no I/O}
            - {pkg: crypto/rand, desc: a core is deterministic}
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
        path-except: ^(internal/(host|link|lending|policy|ledger|placement|broker|keeper)|client/session)/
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
