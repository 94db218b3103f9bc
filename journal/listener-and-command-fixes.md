# Small fixes of the listeners and commands

Independent, model-run tests found all of these.

| Symptom | Fix | Rejected alternative |
|---|---|---|
| `client-config` printed a retired key from an old `cluster.json`. | It verifies a served configuration with that key. Without access to a collector or relay, it warns. | Failing in that case would stop builds that reach only the operator API. |
| `--epoch-length 1month` meant 30.44 days. | Durations refuse months and years. A certificate's validity, which need not be exact, keeps them. | Calendar epochs need a new schedule in every client. |
| A store that refuses checksums on parts archived no file above 10 MiB. | A part of one byte tests the store before each multipart upload, for three more requests. | A setting would leave the default broken for either such a store or Object Lock. |
| `proxy_protocol` disconnected collectors and relays without a message. | A warning, and `allow_direct_connections`. | Accepting both by default would hide a balancer that sends no header, behind which clients could forge one. |
| A PROXY header above 2 KiB, or in two segments, was refused. | The reader follows the declared length, and discards the extensions. | |
| A cache kept `/v1/keys` across a rollover. | Every listener adds `no-store` to a response to `GET` or `HEAD` that has no `Cache-Control`. | A header in each route is forgotten in the next one. |
| IPv4 clients behind NAT64 shared a quota. | The two standard prefixes are recognized. | A network-specific prefix looks like any other network. |
| A burst on one HTTP/2 connection evicted that connection. It had displaced an eighth of the memory limit, which the rule took for a flood. | A connection may always displace its own size. | Without the rule, evicted connections hold unbounded memory until their tasks run. |
| A half-closed request got no response. | The end of the input is withheld until the response is complete, except after a `POST` on a persistent connection. | hyper's `half_close` would also make an overloaded replica evaluate for clients that have given up. |
| Commands ignored signals as PID 1. | That process installs a handler that exits. | |
| `simulate --path mixing` aborted at an unplanned rollover. | A session evaluates in whichever epoch is served, and delivers its reports as late ones. | |
| A replica whose clock was ahead served the next epoch that much earlier. | It follows the time that it publishes. | |
| Secrets with a byte order mark, in UTF-16, or with a line break in `ASTERISM_TOKEN` were refused. | One function decodes them all. | |
