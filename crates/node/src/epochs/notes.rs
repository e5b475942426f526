//! The small files in which a leaver and a member keep what a restart must not undo (rule H14).

use std::io;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::{Digest, codec};
use tidelog_store::durable;
use tokio::task::spawn_blocking;

const AGAIN: Duration = Duration::from_secs(5);

/// A missing note counts as empty. It is `None` if both of its copies are damaged.
pub(super) async fn read<T: Default + DeserializeOwned>(path: &Path) -> Option<T> {
    match insist(path, |path| durable::if_present(std::fs::read(path))).await {
        Some(file) => decode(&file),
        None => Some(T::default()),
    }
}

pub(super) async fn write(path: &Path, note: &impl Serialize) {
    let bytes = encode(note);
    insist(path, move |path| durable::write_file(path, &bytes, durable::PUBLIC)).await
}

/// The note twice, each time behind its hash.
fn encode(note: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(note);
    [&Digest::of(&body).0[..], &body].concat().repeat(2)
}

/// A note of 0.4.0 or earlier has one copy and no hash.
fn decode<T: DeserializeOwned>(file: &[u8]) -> Option<T> {
    let (first, second) = file.split_at(file.len() / 2);
    let mut copies = [first, second].into_iter().filter_map(<[u8]>::split_first_chunk);
    let sound = copies.find(|(hash, body)| Digest::of(body).0 == **hash);
    codec::decode(sound.map_or(file, |it| it.1)).ok()
}

/// Repeats `step` until it succeeds, so that a failure decides nothing.
async fn insist<T: Send + 'static>(
    path: &Path,
    step: impl Fn(&Path) -> io::Result<T> + Clone + Send + 'static,
) -> T {
    loop {
        let (step, own) = (step.clone(), path.to_owned());
        match spawn_blocking(move || step(&own)).await.unwrap_or_else(|it| Err(it.into())) {
            Ok(done) => return done,
            Err(error) => tracing::warn!("handing on waits for {}: {error}", path.display()),
        }
        tokio::time::sleep(AGAIN).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Note = (Option<u16>, u8);

    #[test]
    fn no_flipped_bit_changes_a_note_and_two_never_give_another() {
        let note: Note = (Some(3), 1);
        let file = encode(&note);
        let flipped = |file: &[u8], bit: usize| {
            let mut file = file.to_vec();
            file[bit / 8] ^= 1 << (bit % 8);
            file
        };
        for first in 0..8 * file.len() {
            let file = flipped(&file, first);
            assert_eq!(decode(&file), Some(note));
            for second in 0..first {
                assert!(decode::<Note>(&flipped(&file, second)).is_none_or(|it| it == note));
            }
        }
        assert_eq!(decode::<Note>(&[]), None);
        assert_eq!(decode(&codec::encode(&note)), Some(note));
    }
}
