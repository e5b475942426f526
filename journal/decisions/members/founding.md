# Founding with no dealer

**The problem.** Whoever knows the coin's whole key can foresee every winner and stall agreement. Forty
firms must make that key together, before there is a cluster to talk over, and so by exchanging files.

**Two protocols** are in `commonware-cryptography`. *Golden* needs one round, and its dealings can be
verified by anybody, which would make the simpler ceremony. But it is marked alpha, and is built on the
other assignment of BLS groups than our coin. *Joint-Feldman* is the choice: three rounds of files, and
its shares are what the coin already uses.

**Its weakness is disclosure.** A dealer answers a missing approval by publishing that member's share.
That is harmless if every honest member's approval arrives, which a network protocol has to assume.
Here, whoever carries the files could drop some, and so have honest members' shares published. So no
step has a timeout. A file that is missing or not signed by its author stops the step and is named, and
only an operator's `--without NAME` goes on. A share is then disclosed only for a member that was given
up on, or that signed a refusal.

**Other holes that were closed**

- The library leaves the private channel to its caller. Shares are sealed with HPKE, bound to the dealer
  and the list of members, and the whole file is signed.
- A dealer could swap its file after the check, and leave a member unable to finish. Each member keeps
  what it approved.
- A dealing is made again from a seed at each step. The seed is mixed with the list of members, so that a
  forged list yields shares of an unrelated secret.
- The library names faulty dealers only when too few are left. Each transcript is therefore also judged
  alone, which about doubles the checking.

**At 128 members**, each step a separate process, the median member's CPU time on a crowded machine:

| step | seconds | file |
| --- | --- | --- |
| deal | 0.2 | 19 KB |
| check | 2.0 | 9 KB |
| close | 0.2 | 21 KB |
| finish | 3.8 | |

All 128 printed the same fingerprint, and all files together take 7.5 MB of disk. The time of a real
ceremony is that of four rounds of mail.
