//! What the targets share. Random bytes rarely get past a signature, a checksum or a request's id,
//! so most targets start from something true, and let the fuzzer choose how to [`bend`] it.

use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Arbitrary;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::codec;
use tidelog_sim::{Cluster, Shape};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// The validator that the fuzzer speaks for. It is the first leader.
pub const LIAR: u16 = 0;
/// About one hop on the simulator's calm network.
pub const HOP: Duration = Duration::from_millis(8);

/// For the targets that use sockets. libFuzzer's `main`, unlike Rust's, would die of a broken pipe.
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { drop(signal(SignalKind::pipe()).unwrap()) });
    runtime
});

/// One change to some bytes. Its place is taken modulo their length.
#[derive(Arbitrary, Clone, Debug)]
pub struct Edit {
    at: u16,
    change: Change,
}

#[derive(Arbitrary, Clone, Debug)]
enum Change {
    Flip(u8),
    /// Replaces the varint that starts here, as postcard and protobuf both write numbers.
    Number(Number),
    Insert(Vec<u8>),
    Remove(u8),
    Truncate,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Number {
    Small(u8),
    /// A little less than a power of two.
    Edge {
        shift: u8,
        less: u8,
    },
    Any(u64),
}

impl Number {
    fn varint(self) -> Vec<u8> {
        let value = match self {
            Self::Small(value) => value.into(),
            Self::Edge { shift, less } => {
                (u64::MAX >> (shift % 4 * 16 + shift / 128)).saturating_sub((less % 4).into())
            }
            Self::Any(value) => value,
        };
        codec::encode(&value).into()
    }
}

/// `bytes` after `edits`.
pub fn bend(bytes: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for Edit { at, change } in edits {
        let Some(at) = usize::from(*at).checked_rem(bytes.len()) else { break };
        match change {
            Change::Flip(bits) => bytes[at] ^= bits,
            Change::Number(number) => {
                let last = bytes[at..].iter().take(10).position(|byte| *byte < 0x80);
                bytes.splice(at..=at + last.unwrap_or(0), number.varint());
            }
            Change::Insert(new) => drop(bytes.splice(at..at, new.iter().copied())),
            Change::Remove(count) => drop(bytes.drain(at..bytes.len().min(at + *count as usize))),
            Change::Truncate => bytes.truncate(at),
        }
    }
    bytes
}

/// What the wire form of `value` decodes to after `edits`, if anything.
pub fn bend_value<T: Serialize + DeserializeOwned>(value: &T, edits: &[Edit]) -> Option<T> {
    codec::decode(&bend(&codec::encode(value), edits)).ok()
}

/// Four simulated validators that have only just started, one of them the [`LIAR`].
pub fn cluster_with_liar(leader_views: bool, hands_over: bool) -> Cluster {
    let mut shape = Shape { hands_over, ..Shape::of(4).with_liar(LIAR) };
    shape.rules.leader_views *= u8::from(leader_views);
    let mut cluster = Cluster::starting(shape);
    cluster.overhear();
    cluster.run_until_quiet();
    cluster
}

/// With the liar gone, the others must order and read a new transaction, and trust each other.
pub fn expect_recovery(cluster: &mut Cluster) {
    cluster.release().kill(LIAR).run_until_quiet();
    let payment = cluster.submit_any(1, 100);
    cluster
        .run_until("a receipt", |it| it.is_saved(payment) || it.outcome(payment).refused.is_some());
    cluster
        .run_until("one epoch", |it| (2..4).all(|id| it.summary(id).epoch == it.summary(1).epoch));
    cluster.run_until_quiet();
    for honest in 1..4 {
        assert!(cluster.summary(honest).ignored.iter().all(|peer| peer.0 == LIAR));
    }
}
