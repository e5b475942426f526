//! Catching up with the peers, when and from whom the policy says (rules O4 and O5).

use tidelog_core::BlockNumber;

use crate::context::Context;
use crate::ledger::Ledger;
use crate::policy::{Lag, Policy};
use crate::recovery::Recovery;
use crate::wire::LedgerMessage;

/// Asks for what the peers' acks show that this validator has missed.
pub(super) fn catch_up(cx: &mut Context, policy: &mut Policy, ledger: &mut Ledger) {
    if !ledger.is_behind_a_peer() {
        return;
    }
    let (head, lag) = (ledger.head().block.number, lag(cx, ledger));
    let sources = policy.sources_of_decisions(&mut cx.env, &lag);
    cx.send_now(sources, LedgerMessage::WantDecisions(head.next()));
    let sources = policy.sources_of_proofs(&mut cx.env, &lag);
    cx.send_now(sources, LedgerMessage::WantProofs(head.next()));
    if let Some((target, sources)) = policy.fast_forward(&mut cx.env, &lag) {
        ledger.fast_forward(cx, target, sources);
    }
}

/// Asks for the recent blocks that end with a `lost` head (rule K2). Its peers may have skipped
/// them, or never have had the last. Then it recovers, but only if enough take part for that to end.
pub(super) fn ask_for_lost_head(
    cx: &mut Context,
    policy: &mut Policy,
    ledger: &mut Ledger,
    recovery: &mut Recovery,
    lost: BlockNumber,
) {
    let (lag, can_recover) = (lag(cx, ledger), ledger.hears_a_quorum_of_others(cx));
    if lag.cluster_block < lost && !can_recover {
        return;
    }
    if can_recover && policy.fast_forwards_in_vain() {
        recovery.recover(cx, "one of its recent blocks is damaged, and no peer sends it");
    } else if let Some(sources) = policy.sources_of_recent_blocks(&mut cx.env, &lag, lost) {
        ledger.fast_forward(cx, lost, sources);
    }
}

fn lag<'a>(cx: &Context, ledger: &'a Ledger) -> Lag<'a> {
    let head = ledger.head().block.number;
    Lag {
        head,
        next_is_decided: ledger.has_decided(head.next()),
        cluster_block: ledger.cluster_block(cx),
        newest: ledger.newest_of_each(),
    }
}
