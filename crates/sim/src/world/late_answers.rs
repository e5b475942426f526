//! Answers to a validator's earlier processes, which reach a later one at the worst moment: just when
//! that has used the same id for a request to the same peer (rule R10).

use rand::seq::IteratorRandom;
use tidelog_core::ValidatorId;
use tidelog_protocol::wire::retrieval::{Envelope, Message};

use super::World;
use crate::network::HostId;

impl World {
    /// Notes what `host` sends. If that is a request, returns an old answer with its id.
    pub(super) fn late_answer(
        &mut self,
        host: HostId,
        to: ValidatorId,
        envelope: &Envelope,
    ) -> Option<Vec<Envelope>> {
        let late = self.late_answers.as_mut()?;
        let life = self.hosts[late.asker].incarnation;
        match &envelope.message {
            Message::Part(part) if to.index() == late.asker => {
                let lives = late.parts.entry((host, part.id)).or_default();
                lives.entry(life).or_default().push(envelope.clone());
                None
            }
            Message::Request(request) if host == late.asker => {
                let earlier = late.parts.get(&(to.index(), request.id))?.range(..life);
                let (_, parts) = earlier.choose(&mut self.rng)?;
                late.sent += 1;
                Some(parts.clone())
            }
            _ => None,
        }
    }
}
