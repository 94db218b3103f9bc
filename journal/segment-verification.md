# A segment that passed its verification and could not be read

The fuzz target `spool_file` found it during a run of CI.

A segment stores each block's length twice: in the header, and before the block. The verification used the second, and the delivery the first. The fuzzer changed the header and corrected its checksum.
The verification then passed and each delivery failed, so a relay would have counted the file as a good copy again after each failed read, and never as damaged.

The same reading showed a second case. Neither path compared a block's envelopes with the count in the header. With a count that was too low, a delivery released the file without its last envelopes.

**Fix.** The verification now runs the delivery's reader over the file, so it cannot accept what a delivery refuses. That reader compares the count. Journals were already verified by the code that mixes them.

**Tests.** `fuzzed_segment_with_a_wrong_block_size_fails_its_verification` has the fuzzer's input. `segment_is_verified_and_readable_only_if_its_header_describes_its_blocks` has both sides of each number.

**Cost.** One more pass over the length prefixes of each decrypted block of 16 KiB. It was not measured.
