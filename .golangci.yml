version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gochecknoinits
    - gocognit
    - gocritic
    - gocyclo
    - misspell
    - nolintlint
    - revive
    - usestdlibvars
  exclusions:
    presets: [std-error-handling]
    rules:
      - {path: _test\.go$, linters: [gocognit, gocyclo]}
  settings:
    gocognit:
      min-complexity: 20
    gocyclo:
      min-complexity: 15
    gocritic:
      disabled-checks: [appendAssign, ifElseChain]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: exported
          arguments: [disableStutteringCheck]
        - name: package-comments
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,*testing.B,testing.TB"}]
        - name: error-return
        - name: error-naming
        - name: indent-error-flow
        - name: receiver-naming
        - name: unreachable-code
        - name: var-declaration
    depguard:
      # The layers, lowest first. Each rule denies the whole module, and then allows what the layer may import.
      # Tests may reach across.
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          deny: &module [{pkg: tabletrail, desc: "it is not in a lower layer"}]
          allow:
            - tabletrail/internal/base
        storage:
          files: ["**/internal/storage/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/delta
            - tabletrail/internal/storage/wire
            - tabletrail/internal/storage/tree
        table:
          files: ["**/internal/data/value/**", "**/internal/data/sqltext/**", "**/internal/data/table/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/wire
            - tabletrail/internal/storage/tree
            - tabletrail/internal/storage/extsort
            - tabletrail/internal/data/value
            - tabletrail/internal/data/sqltext
        history:
          files: ["**/internal/data/history/**", "**/internal/data/lineage/**", "**/internal/members/*.go", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/wire
            - tabletrail/internal/storage/tree
            - tabletrail/internal/storage/extsort
            - tabletrail/internal/storage/graphindex
            - tabletrail/internal/data/value
            - tabletrail/internal/data/table
            - tabletrail/internal/data/history
            - tabletrail/internal/members$
            - tabletrail/internal/members/signature
        signature:
          files: ["**/internal/members/signature/**", "!$test"]
          list-mode: lax
          deny: *module
          allow: [tabletrail/internal/storage]
        merge:
          files: ["**/internal/data/merge/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/wire
            - tabletrail/internal/storage/tree
            - tabletrail/internal/storage/extsort
            - tabletrail/internal/data/value
            - tabletrail/internal/data/sqltext
            - tabletrail/internal/data/table
            - tabletrail/internal/data/history
            - tabletrail/internal/data/merge
        corrections:
          files: ["**/internal/data/corrections/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/tree
            - tabletrail/internal/data/value
            - tabletrail/internal/data/table
            - tabletrail/internal/data/history
            - tabletrail/internal/data/merge/rowops
        rules:
          files: ["**/internal/data/rules/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base/seq
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/tree
            - tabletrail/internal/data/value
            - tabletrail/internal/data/sqltext
            - tabletrail/internal/data/table
            - tabletrail/internal/data/history
            - tabletrail/internal/data/merge
            - tabletrail/internal/data/rules/checks
            - tabletrail/internal/data/rules/fence
            - tabletrail/internal/members$
            - tabletrail/internal/members/signature
        standing:
          files: ["**/internal/data/standing/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/tree
            - tabletrail/internal/data/value
            - tabletrail/internal/data/table
            - tabletrail/internal/data/history
            - tabletrail/internal/data/merge/moves
            - tabletrail/internal/data/merge/record
            - tabletrail/internal/data/merge/rowops
            - tabletrail/internal/data/merge/schemaops
        sealed:
          files: ["**/internal/data/sealed/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage/wire
            - tabletrail/internal/data/value
            - tabletrail/internal/data/table
            - tabletrail/internal/data/rules
            - tabletrail/internal/members$
            - tabletrail/internal/members/signature
        conflict:
          files: ["**/internal/data/conflict/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/wire
            - tabletrail/internal/storage/tree
            - tabletrail/internal/storage/extsort
            - tabletrail/internal/data
        repo:
          files: ["**/internal/repo/*.go", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage
            - tabletrail/internal/members
            - tabletrail/internal/data
        inspect:
          files: ["**/internal/repo/inspect/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage
            - tabletrail/internal/members
            - tabletrail/internal/data
            - tabletrail/internal/repo$
            - tabletrail/internal/remote$
        oversight:
          files: ["**/internal/members/audit/**", "**/internal/members/census/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/storage
            - tabletrail/internal/data
            - tabletrail/internal/members
            - tabletrail/internal/repo
        bucket:
          files: ["**/internal/bucket/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/bucket
        format:
          files: ["**/internal/remote/format/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/storage/chunk
            - tabletrail/internal/storage/wire
            - tabletrail/internal/data/history
            - tabletrail/internal/data/value
            - tabletrail/internal/bucket$
        policy:
          files: ["**/internal/remote/land/policy/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/remote/format
        remote:
          files: ["**/internal/remote/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage
            - tabletrail/internal/members
            - tabletrail/internal/data
            - tabletrail/internal/repo$
            - tabletrail/internal/bucket
            - tabletrail/internal/remote
        query:
          files: ["**/internal/query/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage
            - tabletrail/internal/members
            - tabletrail/internal/data
            - tabletrail/internal/repo
            - tabletrail/internal/query
        files:
          files: ["**/internal/files/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage
            - tabletrail/internal/data
            - tabletrail/internal/repo
            - tabletrail/internal/files
            - tabletrail/internal/query/lite
            - tabletrail/internal/query/syntax
        laptop:
          files: ["**/internal/laptop/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage
            - tabletrail/internal/members
            - tabletrail/internal/data
            - tabletrail/internal/repo
            - tabletrail/internal/bucket
            - tabletrail/internal/remote
            - tabletrail/internal/query
            - tabletrail/internal/files
            - tabletrail/internal/laptop
        border:
          files: ["**/internal/regions/border/**", "!$test"]
          list-mode: lax
          deny: *module
          allow: [tabletrail/internal/base, tabletrail/internal/storage, tabletrail/internal/members$, tabletrail/internal/data]
        public:
          files: ["${config-path}/*.go", "**/internal/regions/*.go", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/base
            - tabletrail/internal/storage
            - tabletrail/internal/members
            - tabletrail/internal/data
            - tabletrail/internal/repo
            - tabletrail/internal/bucket
            - tabletrail/internal/remote
            - tabletrail/internal/query
            - tabletrail/internal/files
            - tabletrail/internal/laptop
            - tabletrail/internal/regions
        # The page and the command line reach the database through the public package alone.
        ui:
          files: ["**/internal/ui/**", "!$test"]
          list-mode: lax
          deny: &internal [{pkg: tabletrail/internal, desc: "use the public package"}]
          allow: [tabletrail/internal/base/progress]
        cli:
          files: ["**/internal/cli/*.go", "**/cmd/tabletrail/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow: [tabletrail/internal/base/progress, tabletrail/internal/cli, tabletrail/internal/ui, tabletrail/internal/host/hostcmd]
        demo:
          files: ["**/internal/cli/demo/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow: [tabletrail/internal/base, tabletrail/internal/host]
        render:
          files: ["**/internal/cli/render/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow: [tabletrail/internal/data/value, tabletrail/internal/files/csv, tabletrail/internal/files/setting]
        host:
          files: ["**/internal/host/**", "!$test"]
          list-mode: lax
          deny: *module
          allow: [tabletrail/internal/host, tabletrail/internal/base/disk, tabletrail/internal/base/async]
        judge:
          files: ["**/internal/lab/judge/**", "**/internal/lab/survey/**"]
          list-mode: lax
          deny: [{pkg: tabletrail, desc: "a check shares no code with what it checks"}]
          allow: [tabletrail/internal/base/must, tabletrail/internal/lab/judge/ledger]
        model:
          files: ["**/internal/lab/model/**"]
          list-mode: lax
          deny: [{pkg: tabletrail/internal, desc: "it knows the product by its Go package and SQL alone"}]
          allow: [tabletrail/internal/base/must, tabletrail/internal/lab/long, tabletrail/internal/lab/model, tabletrail/internal/lab/proc]
        outside:
          files: ["**/internal/lab/proc/**", "**/internal/lab/promises/**"]
          list-mode: lax
          deny: [{pkg: tabletrail, desc: "it knows the product by its command line alone"}]
          allow: [tabletrail/internal/base/async, tabletrail/internal/lab/judge, tabletrail/internal/lab/proc, tabletrail/internal/host/link]
        fleet:
          files: ["**/internal/lab/fleet/**", "**/internal/lab/load/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - tabletrail/internal/lab
            - tabletrail/internal/host
            - tabletrail/internal/bucket
            - tabletrail/internal/base/async
            - tabletrail/internal/base/seq
            - tabletrail/internal/remote/format # to give a cached manifest its home
            - tabletrail/internal/storage/wire

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
