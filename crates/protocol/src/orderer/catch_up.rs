//! Catching up with the peers, when and from whom the policy says (rules O4 and O5).

use crate::context::Context;
use crate::ledger::Ledger;
use crate::policy::{Lag, Policy};
use crate::wire::LedgerMessage;

/// Asks for what the peers' acks show that this validator has missed.
pub(super) fn catch_up(cx: &mut Context, policy: &mut Policy, ledger: &mut Ledger) {
    if !ledger.is_behind_a_peer() {
        return;
    }
    let head = ledger.head().block.number;
    let lag = Lag {
        head,
        next_is_decided: ledger.has_decided(head.next()),
        cluster_block: ledger.cluster_block(cx),
        newest: ledger.newest_of_each(),
    };
    let sources = policy.sources_of_decisions(&mut cx.env, &lag);
    cx.send_now(sources, LedgerMessage::WantDecisions(head.next()));
    let sources = policy.sources_of_proofs(&mut cx.env, &lag);
    cx.send_now(sources, LedgerMessage::WantProofs(head.next()));
    if let Some((target, sources)) = policy.fast_forward(&mut cx.env, &lag) {
        ledger.fast_forward(cx, target, sources);
    }
}
