# `up` stopped the cluster after its terminal had closed

**Found by** an independent, model-run test of the commands.

**Symptom and cause.** When a server exited, `up` reported it with `eprintln!`, which panics on a failed write. The abort stopped all other servers.

**Fix.** The binary replaces that macro with one that ignores the error, for all commands. `up` also continues if it cannot print its URLs.

**Test.** `processes::up_survives_the_exit_of_a_child_after_its_output_has_closed`.

**Cost.** None.
