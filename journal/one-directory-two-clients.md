# One directory counted as two clients in two languages

**Found by** an independent, model-run test.

**Symptom.** One user reported `cy-GB` with the Node client, and then with the Python client in the same directory. At a threshold of 2, the value was published.

**Cause.** The two stores have different files, and each took the other's directory for a new one.

**Fix.** A store that finds the other's files writes a takeover marker, and treats a missing state of its own as lost, so it reports from the next epoch. A store that finds the other's marker refuses the directory.

| Option | Result |
|---|---|
| Refuse the other's directory | After a port, the developer would delete the old files, and the user would count twice in that epoch |
| Only treat it as lost | Two programs would both report from the next epoch on |
| **Take it over** | A port works by itself, and at most one client reports in any epoch |

**Tests.** `directory_of_the_typescript_client_is_a_lost_state_and_is_taken_over`, `directory_that_the_typescript_client_has_taken_over_is_refused`, and their two counterparts in `persistence.test.ts`.

**Cost.** Two to three more `stat` calls per write. The former client's pending measurements are never sent. A client of an earlier release ignores the marker.

**A gap,** found by an independent, model-run test of this fix. A Python client that had only opened the directory had no state yet, so Node did not see it, and both sent a share.
TypeScript now also recognizes a new store, and Rust takes a directory over only when it loads (`new_store_saves_nothing_once_the_typescript_client_has_used_its_directory`).

**A leak,** found by another such test. The former client's state stayed in the directory, so an opt-out left its values in plaintext. The takeover now removes it, which the first test of each client checks.
