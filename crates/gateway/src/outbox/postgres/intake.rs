//! What requests do with a session: offer payments, and ask about keys. Many share each statement.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use super::session::Session;
use super::tables::{Number, OFFSET_BITS, Taken};
use crate::outbox::digests::KeyHash;
use crate::outbox::identity::Draft;
use crate::outbox::interface::{Answer, Known, Settled};
use crate::outbox::usage::Room;
use crate::{Error, Refusal};

/// What each of some requests is told.
type Replies<T> = Vec<Result<T, Refusal>>;

/// Answers each of `requests`, and adds the payments with new keys as one group if there is room.
pub async fn accept(
    session: &mut Session,
    requests: &[Arc<[Draft]>],
) -> Result<Replies<Vec<Answer>>, Error> {
    let mut seen = HashSet::new();
    let drafts = requests.iter().flat_map(|it| it.iter()).filter(|it| seen.insert(it.key));
    let drafts = Vec::from_iter(drafts.cloned());
    let refusal = match session.usage().room(session.limits) {
        Room::Full => Some(Refusal::Full),
        _ if session.held.weight() >= session.limits.pending_bytes => Some(Refusal::Busy),
        _ => None,
    };
    let (taken, mut new) = match refusal {
        Some(_) => (look_up(session, drafts.iter().map(|it| it.key)).await?, HashSet::new()),
        None => add(session, drafts).await?,
    };
    // With room, a key is missing only if it was forgotten between two statements. A retry takes it anew.
    let missing = refusal.unwrap_or(Refusal::Busy);
    let mut answer = |draft: &Draft| {
        let row = whole(taken.get(&draft.key).ok_or_else(|| missing.clone())?)?;
        Ok(match row.settled {
            _ if !draft.fingerprint.repeats(&row.fingerprint) => Answer::Conflict,
            Some((outcome, _)) => Answer::Settled(outcome),
            None => {
                let promise = session.held.promise(row.number);
                Answer::Pending { promise, new: new.remove(&draft.key) }
            }
        })
    };
    Ok(requests.iter().map(|drafts| drafts.iter().map(&mut answer).collect()).collect())
}

/// The rows of all `drafts`, and the keys of those that were new.
async fn add(
    session: &mut Session,
    mut drafts: Vec<Draft>,
) -> Result<(HashMap<KeyHash, Taken>, HashSet<KeyHash>), Error> {
    // The first that has room for it says in the log that the database has this write.
    let seal = session.tables.next_seal();
    drafts
        .iter_mut()
        .find_map(|it| session.identity.seal(&it.payment, seal).map(|sealed| it.payment = sealed));
    let (group, count) = session.tables.accept(&drafts).await?;
    let numbers = || (group << OFFSET_BITS..).zip(&drafts);
    let taken = if count == drafts.len() {
        let row = |(number, draft): (Number, &Draft)| {
            let fingerprint = draft.fingerprint;
            (draft.key, Taken { number, fingerprint, settled: None, is_whole: true })
        };
        numbers().map(row).collect()
    } else {
        look_up(session, drafts.iter().map(|it| it.key)).await?
    };
    let mut new = HashSet::with_capacity(count);
    for (number, draft) in numbers() {
        if taken.get(&draft.key).is_some_and(|row| row.number == number) {
            session.held.add(number, draft.clone());
            new.insert(draft.key);
        }
    }
    Ok((taken, new))
}

/// What has become of each of `keys`.
pub async fn status(
    session: &mut Session,
    keys: &[KeyHash],
) -> Result<Replies<Option<Known>>, Error> {
    let taken = session.tables.look_up(keys.iter().copied()).await?;
    // Also if none is taken: a server that has been replaced must not call a key unknown.
    session.tables.confirm().await?;
    let ids = Vec::from_iter(taken.values().filter_map(|row| Some(row.settled?.1)));
    let settlements = session.tables.settlements(&ids).await?;
    let known = |row: &Taken| {
        Ok(whole(row)?.settled.map_or(Known::Pending, |(outcome, id)| {
            let (fingerprint, settlement) = (row.fingerprint, settlements.get(&id).cloned());
            Known::Settled(Settled { outcome, fingerprint, settlement })
        }))
    };
    Ok(keys.iter().map(|key| taken.get(key).map(known).transpose()).collect())
}

/// The rows of `keys`, once they are sure to outlive a failover.
async fn look_up(
    session: &mut Session,
    keys: impl Iterator<Item = KeyHash>,
) -> Result<HashMap<KeyHash, Taken>, Error> {
    let taken = session.tables.look_up(keys).await?;
    if !taken.is_empty() {
        session.tables.confirm().await?;
    }
    Ok(taken)
}

fn whole(row: &Taken) -> Result<&Taken, Refusal> {
    let damage =
        || Refusal::Unreadable("the database has neither its payment nor its outcome".into());
    row.is_whole.then_some(row).ok_or_else(damage)
}
