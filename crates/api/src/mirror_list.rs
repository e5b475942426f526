//! The founders' word on who the mirrors of epoch 0 are, as a node has heard it (rule X20).

use tidelog_core::{Ack, Digest, MirrorList, Mirrors, NodeId, Signature, Timestamp, Verifier};

use crate::{Member, Overview};

impl Overview {
    /// Its mirrors, which a cluster file may lack, if f + 1 `founders` have signed them at `until` or later.
    pub fn signed_mirrors(&self, founders: &dyn Verifier, until: Timestamp) -> Option<MirrorList> {
        let key = |it: &Member| {
            Some((NodeId(it.id.try_into().ok()?), Digest(it.signing_key[..].try_into().ok()?)))
        };
        let listed = self.mirrors.iter().filter(|_| self.agree > 0);
        let keys: Vec<_> = listed.take(Mirrors::MAX).map(key).collect::<Option<_>>()?;
        let mut list =
            MirrorList { keys, agree: self.agree.try_into().ok()?, ..Default::default() };
        founders.thresholds().validators().zip(&self.members).find_map(|(signer, member)| {
            let status = member.status.as_ref()?;
            let time = Timestamp::try_from(status.mirrors_time_ms).ok()?;
            let signature = Signature(status.mirrors_signature[..].try_into().ok()?);
            if time >= until && founders.verify(signer, &list.statement_at(time), &signature) {
                list.add(time, Ack { signer, signature, epoch: 0 });
            }
            (list.acks.len() > founders.thresholds().f).then(|| list.clone())
        })
    }
}
