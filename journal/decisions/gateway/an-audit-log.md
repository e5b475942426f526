# An audit log

**The problem.** Nothing recorded which application had paid, so a gateway failed a bank's review. A record is worth something only if no payment can escape it.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| When is a line written? | One is synced before the key reaches the driver, and another is written with the outcome. | One line with the outcome: a crash, a hang-up or a full disk would leave a payment that counts and has no line. |
| Where does it go? | To a file of its own, by one task. All lines that wait share a sync. | The daemon's log drops lines when nobody takes them, which is right for that log. |
| How is it rotated? | The writer compares the name's inode with its file's before each write. | A signal can be forgotten, and the lines would then go to a deleted file. |
| What does a refusal's line say? | Its HTTP status. | Its message can quote a request, and so a payment's data. |
| How many failed logins get a line? | 600 a minute, with a count of the rest. | All: a stranger could fill the disk, and so stop all payments. |

## What it costs

`cargo test -p tidelog --bench gateway --no-run` built the benchmark, in the `dev` profile. It ran with `--rate 100000 --seconds 10 --warm-up 4`, alternately without and with `--audit-log`: one stream, 250 bytes a payment,
and four cores for the gateway. **The machine of 32 cores had a load of 90 to 410 from other work, on the same disk,** so no run kept up, and only the processor time says much.

| a stream may have unaccepted | the log | payments a second | µs a payment |
| --- | --- | --- | --- |
| 1 MiB | off | 40,580; 81,460; 71,429 | 12.9; 10.9; 12.0 |
| 1 MiB | on | 43,216; 53,548; 56,739 | 15.2; 15.9; 15.2 |
| 1 MiB | off | 85,711; 79,703; 84,758; 83,577 | 11.2; 12.4; 12.3; 12.5 |
| 4 MiB | on | 64,553; 74,093; 79,513; 69,117 | 14.5; 12.5; 13.9; 15.7 |
| 1 MiB, at a load of 95 | off | 96,206; 97,219 | 12.1; 12.8 |
| 4 MiB, at a load of 95 | on | 89,365; 89,403 | 14.9; 14.6 |

The log takes 2 to 3.5 µs and 500 bytes a payment, none of it on the payer's thread. In the first three pairs the median rate fell by 25%, which is more than four cores explain.
The likely cause is that a stream's 1 MiB of unaccepted requests, about 3,700 payments, now wait for a sync. So a stream gets 4 MiB with the log on, and in the next four pairs the median fell by 15%.
The load had fallen meanwhile, so that gain is not proven. In the last two pairs the rate fell by 8%, and the median wait rose from 705 and 81 ms to 917 and 412 ms.
Whether 100,000 a second hold with the log on a quiet machine has yet to be measured.
