# An added server lacked files and settings of the others

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An added node answered 401 to every limited token, and lacked the archive's credentials. An added node, relay or replica also lost `data_directory`, `proxy_protocol`, `idle_timeout_s` and the paths of a public certificate.

**Cause.** The list of copied files was incomplete, and each listener was built anew.

**Fix.** `node add` also copies the files that `[operator]` names beside `config.toml`. A copied listener changes only its address, and `data_directory` is reset only on loopback.

**Tests.** `added_node_gets_the_limited_tokens_and_the_credentials_of_the_archive` in `crates/asterism/tests/cluster/membership.rs`, and `added_server_keeps_the_listener_settings_and_the_volume_of_the_others` in `relay_setup.rs`.

**Cost.** If the first server has a public certificate, an added one does not start until it has its own.
