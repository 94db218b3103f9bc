# The reveal of a very large group fills the disks

**Found by** an independent, model-run test of the core.

**Symptom.** 49 clients repeated one value of three layers, 240 MiB in all, on volumes with 135 MiB left. The 50th client's report filled every volume, and the epoch
closed only after they had grown. No report was lost.

**Cause.** A reveal writes each inner layer to a log and to a sealed store, and frees the outer group only at its end. No limit of the intake counts that space.

**Earlier attempts.** The first attempt was a checkpoint every 8 MiB, and checkpoints and compactions on a low disk too, so that the logs and the outer group are freed sooner.
It lowered the use before the reveal from about 505 to 330 MiB of 640, but the reveal still filled the volumes.
The second counted a group from the chunk that completed its threshold, so that the inner group is revealed before most of it is stored. The test below still failed,
even with [early checkpoints](catch-up-without-space-for-the-log.md), and no order helps if the inner values stay sealed. These were considered, and not built:

| Option | Flaw |
|---|---|
| Withhold exchanges while the disk is low | The inner group still does not fit, and the close waits for the reveal |
| Reserve space for all sealed bytes | It at least halves the capacity of every cluster, although most groups are never revealed |
| Reserve space for the large groups | The sealed store knows no group's size without a lookup. It needs a summary of the largest ones in its checkpoints. |

**Fix.** The [resource budget](resource-budget.md) takes the third option, without a summary.
