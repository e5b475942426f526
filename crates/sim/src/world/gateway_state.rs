//! A gateway, and its calls at the ports of validators.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use tidelog_chain::{
    Action, Age, Answer, CallId, Config, KeyHash, Payer, Preceding, Reach, Role, Signing, Tip,
};
use tidelog_core::{CarryEvent, CountedBatch, Digest, OrderProof, PayerHeader, Slot};

use crate::chains::Outcome;
use crate::network::HostId;
use crate::payers::add_view_keys;

/// Names a gateway from one start to its end. It is also its name as a client of the validators.
pub(crate) type GatewayId = u64;

/// What reaches a gateway.
pub(super) enum Reply {
    Event(CallId, CarryEvent),
    Answer(CallId, Answer),
    Failure(CallId),
    Timeout,
}

/// A clone is the same machine, resumed from a snapshot of its memory.
#[derive(Clone)]
pub(crate) struct Gateway {
    pub config: Config,
    pub machine: Payer,
    pub outcomes: BTreeMap<KeyHash, Outcome>,
    /// Those that it has sent, whether or not they count, each with the role that it had before.
    pub takeovers: HashMap<PayerHeader, Role>,
    /// By how many milliseconds its wall clock is ahead.
    pub(super) clock_error: i64,
    pub(super) tip: Option<Tip>,
    /// For each link, the slot after it, the running time at which it was read, and its age then.
    pub(super) links: VecDeque<(Slot, Duration, Age)>,
    pub(super) signings: Vec<Signing>,
    /// When it is next told the time.
    pub(super) alarm: Duration,
}

impl Gateway {
    pub(super) fn has_old_link(&self) -> bool {
        self.links.front().is_some_and(|(end, at, age)| {
            self.machine.horizon().may_lack(*end, age.after(self.machine.running_time() - *at))
        })
    }

    /// Forgets its oldest link, and returns how many keys that had.
    pub(super) fn forget(&mut self, now: Duration) -> usize {
        let Some((first_slot, ..)) = self.links.pop_front() else { return 0 };
        let reach = Reach { first_slot, preceding: Preceding::Expired, is_cramped: false };
        self.machine.handle_folder(now, reach, u64::MAX);
        self.outcomes.extract_if(.., |_, (position, _)| position.slot < first_slot).count()
    }
}

/// Gives a gateway the view keys that its payer has in the charters that it knows.
pub(super) fn read_view_keys(Config { cluster, signer, view_keys, .. }: &Config) {
    let payer = cluster.rules().payers.name(signer.account()).expect("it is listed");
    add_view_keys(view_keys, &**cluster, payer);
}

/// What happens at a port.
pub(super) enum AtPort {
    Act(Action),
    Tend(CallId),
    /// All connections of the client have closed.
    Gone,
}

pub(super) struct Call {
    pub(super) host: HostId,
    pub(super) orderer: u32,
    /// The batches that have come, if it is a stream.
    pub(super) headers: Option<BTreeMap<Digest, PayerHeader>>,
    /// Those that the orderer has called parked, and not yet ordered.
    pub(super) parked: Vec<Digest>,
    /// The sum of their lengths.
    pub(super) received: u64,
    pub(super) owed: Vec<(Slot, Owed)>,
}

/// An answer that waits for something about a slot.
pub(super) enum Owed {
    Carried(Digest),
    List(Vec<CountedBatch>),
    Order,
    /// It waits for the proof, and then for the batch.
    Batch(Option<Box<OrderProof>>),
}
