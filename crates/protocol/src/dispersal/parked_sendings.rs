//! The signed batches that clients have sent here and that a block has parked, in this lane or in
//! another (rule X21). They are in memory only, and the client port bounds them.

use tidelog_core::{BlockNumber, Digest, FullBlock, Parked, Slot, Tip};

use crate::carry::{CarryNews, StreamId};
use crate::context::Context;
use crate::step::Event;

#[derive(Default)]
pub(crate) struct ParkedSendings(Vec<ParkedSending>);

struct ParkedSending {
    stream: StreamId,
    digest: Digest,
    /// The copy that is parked.
    tip: Tip,
    /// The newest block that is known to list it.
    listed_in: BlockNumber,
}

impl ParkedSendings {
    /// Tells `stream` that its batch with this `digest` is parked as `copy`.
    pub fn add(&mut self, cx: &mut Context, stream: StreamId, digest: Digest, copy: &Parked) {
        cx.emit(Event::Carried(stream, CarryNews::Parked(digest)));
        self.0.push(ParkedSending { stream, digest, tip: copy.tip, listed_in: copy.block });
    }

    /// Forgets the batches of a client that has gone.
    pub fn hang_up(&mut self, stream: StreamId) {
        self.0.retain(|it| it.stream != stream);
    }

    /// Answers the batches to which `block` gives slots, and returns those slots.
    pub fn settle(&mut self, cx: &mut Context, block: &FullBlock) -> Vec<Slot> {
        let mut slots = Vec::new();
        self.0.retain_mut(|ParkedSending { stream, digest, tip, listed_in }| {
            if block.parking.entry_at(tip.lane, tip.id()).is_some() {
                *listed_in = block.block.number.max(*listed_in);
            }
            let slot = block.slot_of(tip.lane, tip.id());
            slot.inspect(|it| cx.emit(Event::Carried(*stream, CarryNews::Ordered(*digest, *it))));
            slots.extend(slot);
            slot.is_none()
        });
        slots
    }

    /// A batch that has got its slot in a block which was skipped on the way to `head`, and a block
    /// before that one.
    pub fn in_doubt(&self, head: &FullBlock) -> Option<(Tip, BlockNumber)> {
        let has_left = |it: &&ParkedSending| head.has_settled(it.tip.lane, it.tip.id());
        self.0.iter().find(has_left).map(|it| (it.tip, it.listed_in))
    }
}
