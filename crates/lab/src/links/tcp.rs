//! What the kernel's TCP has had to repair in one network namespace.

use std::fs::File;
use std::io::{self, Seek};

use anyhow::Context;
use serde::{Deserialize, Serialize};

/// How often the senders behind one link had to make up for a loss.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Repairs {
    /// The segments that they sent again.
    pub retransmissions: u64,
    /// How often one of them noticed a loss only by its timer, and so stood still for a while.
    pub timeouts: u64,
}

/// The counters of one namespace, which any thread can read.
pub struct TcpCounters {
    snmp: File,
    netstat: File,
    counted: Repairs,
}

impl TcpCounters {
    /// Those of the calling thread's namespace.
    pub fn open() -> io::Result<Self> {
        let open = |name| File::open(format!("/proc/thread-self/net/{name}"));
        Ok(Self { snmp: open("snmp")?, netstat: open("netstat")?, counted: Repairs::default() })
    }

    /// The repairs since this was last asked.
    pub fn take(&mut self) -> anyhow::Result<Repairs> {
        let retransmissions = counter(&mut self.snmp, "RetransSegs")?;
        let timeouts = counter(&mut self.netstat, "TCPTimeouts")?;
        let before = std::mem::replace(&mut self.counted, Repairs { retransmissions, timeouts });
        Ok(Repairs {
            retransmissions: retransmissions - before.retransmissions,
            timeouts: timeouts - before.timeouts,
        })
    }
}

/// In such a table, each line of names is followed by a line of their values.
fn counter(table: &mut File, name: &str) -> anyhow::Result<u64> {
    table.rewind()?;
    let text = io::read_to_string(table)?;
    let value = text.lines().zip(text.lines().skip(1)).find_map(|(names, values)| {
        values.split(' ').nth(names.split(' ').position(|it| it == name)?)?.parse().ok()
    });
    value.with_context(|| format!("the kernel does not count {name}"))
}
