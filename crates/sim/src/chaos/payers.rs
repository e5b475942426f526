//! What happens to gateways in a history with payers, what strangers do with their batches, and what must hold
//! once the faults have ended.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tidelog_chain::{Action, CallId, Request, Role};
use tidelog_core::{Account, ChainQuery, Digest, Envelope, KeyNumber, ValidatorId};
use tidelog_node::ordering::list_chain;

use super::draw::one_of;
use crate::Cluster;
use crate::clocks::shifted;
use crate::counting::TOPICS;
use crate::payers::{FIRST_KEY, SPARE_KEY, is_listed, signer};
use crate::world::{GatewayId, World};

pub(super) const ACCOUNTS: u16 = 2;
const MOST_GATEWAYS: usize = 4;
/// Keys are drawn from so few that many are retried, also at other gateways and with other data.
const KEYS: u32 = 400;
const DEADLINE: Duration = Duration::from_secs(3);
/// How far ahead the deadlines of payments are.
const NOT_AFTER_MS: [i64; 6] = [-1000, 100, 500, 2000, 5000, 30_000];

/// One thing that an application, an operator, a stranger or a thief might do.
pub(super) fn act(cluster: &mut Cluster, rng: &mut ChaCha8Rng) {
    let world = &mut cluster.world;
    let Some(id) = world.gateways.keys().copied().choose(rng) else {
        return (0..ACCOUNTS)
            .for_each(|account| _ = start(world, Account(account), FIRST_KEY, rng));
    };
    let (account, key) =
        (world.gateways[&id].config.signer.account(), world.gateways[&id].config.signer.number());
    let what = match rng.random_range(0..100) {
        0..2 => (world.restart_gateway(id, key), "restart-gateway").1,
        2..4 => (world.resume_gateway(world.gateways[&id].clone()), "fork-gateway").1,
        4 => (start(world, account, key, rng), "empty-gateway").1,
        5 if rng.random() => (world.restart_gateway(id, SPARE_KEY), "spare-key").1,
        16 => (world.reopen_folder(id, key, true), "lost-history").1,
        5..8 if is_listed(world.verifier(), account, FIRST_KEY) => {
            world.audit.chains.stolen.insert((account, FIRST_KEY));
            world.liars.steal(signer(world.verifier(), account, FIRST_KEY));
            "stolen-key"
        }
        8..16 => (replay(world, rng), "stranger-replays").1,
        _ => return (0..rng.random_range(1..4)).for_each(|_| pay(world, id, rng)),
    };
    tracing::info!(at = ?world.now, "{what}: gateway {id} of account {account}");
    world.audit.chains.note(what);
    if world.gateways.len() > MOST_GATEWAYS {
        world.gateways.keys().copied().choose(rng).map(|id| world.stop_gateway(id));
    }
}

fn any_validator(world: &World, rng: &mut ChaCha8Rng) -> ValidatorId {
    ValidatorId(rng.random_range(0..world.shape.n as u16))
}

fn start(world: &mut World, account: Account, key: KeyNumber, rng: &mut ChaCha8Rng) -> GatewayId {
    let (home, deadline) = (any_validator(world, rng), rng.random_ratio(1, 3).then_some(DEADLINE));
    world.start_gateway((account, key), home, deadline)
}

fn pay(world: &mut World, id: GatewayId, rng: &mut ChaCha8Rng) {
    let (key, data) =
        (rng.random_range(0..KEYS), vec![0; *[1, 1, 2, 3000].choose(rng).unwrap_or(&1)]);
    let (topic, account) = (TOPICS.choose(rng), world.gateways[&id].config.signer.account());
    let now = world.audit.clocks.true_time();
    let deadline = rng.random_ratio(1, 4).then(|| shifted(now, one_of(rng, NOT_AFTER_MS)));
    // A key that may have been forgotten gives way to a new one.
    let mut requests = (key..).step_by(KEYS as usize).map(|key| {
        Request::new(
            Envelope::payment_by(deadline, &key.to_be_bytes(), topic, &data)
                .expect("within limits"),
        )
    });
    let request = requests.find(|it| world.audit.chains.may_send(account, it.key(), now));
    let request = request.expect("one is new");
    world.offer_key(id, &request);
    if rng.random_ratio(1, 20) {
        world.cancel_key(id, request.key());
    }
}

/// Sends a few batches that were overheard to two validators, in any order, and perhaps hangs up at once.
fn replay(world: &mut World, rng: &mut ChaCha8Rng) {
    let (stranger, batches) = (world.new_client(), world.liars.overheard());
    for call in [CallId(0), CallId(1)] {
        world.act_for(stranger, Action::Open(call, any_validator(world, rng)));
        for batch in batches[..batches.len().min(6)].sample(rng, 3) {
            world.act_for(stranger, Action::Send(call, batch.clone()));
        }
        let stay = Duration::from_millis(*[0, 2000].choose(rng).unwrap_or(&0));
        world.act_after(stay, stranger, Action::Close(call));
    }
}

/// Every key that a gateway has taken must get its outcome, with the spare where a key is stolen or cut off.
pub(super) fn finish(cluster: &mut Cluster) {
    let world = &mut cluster.world;
    let uses_spare = |world: &World, account| {
        let chains = &world.audit.chains;
        let is_spare =
            |it: &tidelog_core::PayerSigner| it.account() == account && it.number() == SPARE_KEY;
        chains.stolen.contains(&(account, FIRST_KEY))
            || !is_listed(world.verifier(), account, FIRST_KEY)
            || world.gateways.values().any(|it| is_spare(&it.config.signer))
    };
    for id in Vec::from_iter(world.gateways.keys().copied()) {
        let signer = &world.gateways[&id].config.signer;
        if signer.number() == FIRST_KEY && uses_spare(world, signer.account()) {
            world.restart_gateway(id, SPARE_KEY);
        }
    }
    // Copies of one account take turns, and a slow log needs minutes for all of them.
    while let left @ 1.. = unfinished(&mut cluster.world) {
        cluster.run_until("a gateway to finish its keys", |it| unfinished(&mut it.world) < left);
    }
}

/// How many gateways still read the chain or have keys pending.
fn unfinished(world: &mut World) -> usize {
    // A spare that has stopped may have left a takeover behind.
    let cut_off = world.gateways.iter().find(|(_, it)| it.machine.role() == Role::CutOff);
    cut_off.map(|(id, _)| *id).map(|id| world.restart_gateway(id, SPARE_KEY));
    let machines = world.gateways.values().map(|it| &it.machine);
    machines.filter(|it| it.role() == Role::Starting || !it.pending().is_empty()).count()
}

/// Every honest validator must come to list each chain as the model has it.
pub(super) fn check_lists(cluster: &mut Cluster) {
    let end = cluster.ordered();
    cluster.run_until("all to list the chains", |Cluster { world, .. }| {
        world.complete_chains();
        let lists = |store, account| {
            let query =
                ChainQuery { account, below: Some(end), known: Digest::ZERO, limit: u32::MAX };
            let chain = world.audit.chains.chain(account).iter().filter(|it| it.slot < end);
            list_chain(store, world.verifier(), query).eq(chain.rev().copied().map(Ok))
        };
        let mut stores = world.honest().filter_map(|host| host.stores());
        stores.all(|it| (0..ACCOUNTS).all(|account| lists(it.store(), Account(account))))
    });
}
