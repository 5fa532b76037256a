# A write got `EINTR` in one kernel seed (open)

**Found by** a developer (a model), in one of 150 fresh seeds. On 9e10542d, `build/simulator --kind kernel-visible --seed 92100066` ends with `write_pages: request 16894 of host-2, opcode 16: Interrupted system call`.

It reports no wrong byte. It may be the known refusal of a write at a previous size. It is not diagnosed, and has no test.
