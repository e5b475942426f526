//! The mirrors that this end of the mesh talks to, which can change while it runs (rule U1).
//!
//! Every number that a mirror may have has its links from the start. Listing a mirror gives those a key
//! and, if its number is the higher, a task that dials it. So validators dial mirrors, and need not open
//! their peer ports to any.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tidelog_core::ValidatorId;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::dial::Dialer;
use crate::handshake::Identity;
use crate::link::Link;
use crate::{Channel, PerChannel};

struct Listed {
    key: VerifyingKey,
    address: watch::Sender<String>,
    links: PerChannel<Arc<Link>>,
    _dialer: JoinSet<()>,
}

pub(crate) struct Mirrors {
    me: ValidatorId,
    identity: Arc<Identity>,
    runtime: Handle,
    listed: BTreeMap<ValidatorId, Listed>,
}

impl Mirrors {
    /// None yet. Their tasks will run on the current runtime.
    pub fn new(me: ValidatorId, identity: Arc<Identity>) -> Self {
        Self { me, identity, runtime: Handle::current(), listed: BTreeMap::new() }
    }

    /// Ends the connections of all that are not `kept` with the same key, and admits them no more.
    pub fn retain(&mut self, kept: impl Fn(ValidatorId, &VerifyingKey) -> bool) {
        for (id, Listed { links, .. }) in self.listed.extract_if(.., |id, it| !kept(*id, &it.key)) {
            self.identity.tls.set_key(id, None);
            Channel::ALL.into_iter().for_each(|channel| links[channel].queue.abandon());
        }
    }

    /// Lists the mirror whose `links` these are, or gives it a new `address`.
    pub fn add(&mut self, links: &PerChannel<Arc<Link>>, key: VerifyingKey, address: &str) {
        let Link { peer: id, pacer, .. } = &*links[Channel::Control];
        if let Some(listed) = self.listed.get(id) {
            if *listed.address.borrow() != address {
                listed.address.send_replace(address.into());
            }
            return;
        }
        pacer.with(|pacing, _| pacing.add_mirror(*id));
        self.identity.tokens.set_key(*id, key);
        self.identity.tls.set_key(*id, Some(key));
        let (address, mut dialing) = (watch::Sender::new(address.to_owned()), JoinSet::new());
        if *id > self.me {
            let dialer = Dialer { identity: self.identity.clone(), links: links.clone() };
            dialing.spawn_on(Arc::new(dialer).run(address.subscribe()), &self.runtime);
        }
        self.listed.insert(*id, Listed { key, address, links: links.clone(), _dialer: dialing });
    }
}
