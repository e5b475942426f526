# False ticks added up in a stall

## How it showed
An independent test of the core cut the network, and put three of four clocks a year ahead for 4 s each, one after another. When the network returned all clocks were right, and the log's time leapt a year.

## Cause
A lane seals no tick while one is unordered. So each false tick waited uncorrected, and the three were ordered together.

## Fix
A validator gives up an unordered tick whose minute its clock now shows to be in the future. It leaves the generation (L1), so the tick gets no certificate, and what was behind it is sealed again.
A correcting tick behind the false one would not do, since a cut can end between the two.

Steps as short as these [are no longer believed at all](wrong-clocks-moved-the-time-for-good.md). This rule covers a stall in which each clock is wrong for longer.

## Test
`false_ticks_that_were_sealed_one_after_another_in_a_stall_do_not_add_up`, in the simulator.
