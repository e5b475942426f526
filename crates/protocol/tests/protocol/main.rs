//! The rules of `docs/internals/protocol.md`, one at a time, on the state machines alone.
//!
//! Most tests run validator 0 of four, and speak for the other three with their real keys. There is
//! no simulator, store or node. `docs/internals/testing.md` says which test fails when which rule is taken out.

mod beats;
mod blocks;
mod bounds;
mod cancelling_keys;
mod carrying;
mod certificates;
mod checkpoints;
mod doubted_clocks;
mod durability;
mod early_tips;
mod false_proofs;
mod fast_forward;
mod former_holders;
mod harness;
mod judging;
mod lane_votes;
mod leaders;
mod leases;
mod lost_head;
mod own_lane;
mod own_slots;
mod parking;
mod proposing;
mod recovery;
mod relays;
mod repairs;
mod shapes;
mod signature_checks;
mod timestamps;
mod unclean;
mod view_changes;
mod views;
mod vouching;
