# The report ID is an AEGIS-128L MAC

## Problem

The collector hashes every byte of every report to a 96-bit ID: 315 bytes for `girasol`, 795 for `deep`.
A collision drops a report, and a client that can predict IDs can aim its reports at one shard. The hash
has a secret key per epoch and IDs never leave the cluster, so a MAC is sufficient.

## Options

Median time per report from the `report_id_benchmark` example, in one run on a shared AMD EPYC machine
(load average 29 on 32 cores). Only the ratios are meaningful.

| Function | 315 B | 795 B |
|---|---|---|
| SHA-256 with a key prefix, SHA extensions | 294 ns | 652 ns |
| POLYVAL, then one AES block (`polyval`, `aes`) | 275 ns | 384 ns |
| AES-GCM-SIV tag (`aws-lc-rs`) | 234 ns | 341 ns |
| SipHash-2-4, 128 bits | 179 ns | 398 ns |
| GMAC (`aws-lc-rs`) | 175 ns | 243 ns |
| SipHash-1-3, 128 bits | 133 ns | 225 ns |
| AEGIS-128L MAC (`aegis`) | 82 ns | 119 ns |

## Wrong guesses

- The first version used POLYVAL, on an estimate of 30 to 50 ns. It measured almost as slow as SHA-256.
  The crate uses 128-bit multiplications, with one call and one reduction per 64 bytes. That version is in the
  commit "Add the shard's commands, queries and intake encoding".
- Cloning an initialized AEGIS state (86 ns) is no faster than initializing it again, so the hasher keeps only the key.

## Choice

AEGIS-128L, truncated. It saves about 190 ns per `girasol` report and 265 ns per `deep` report against the first
version. The library selects its implementation at run time and has a portable fallback.

Group keys hash 37 bytes with SipHash-1-3. No alternative was measured at that size.
