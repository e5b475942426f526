//! Damage to the files of a validator that goes on running, and is told nothing.

use rand::RngExt;
use tidelog_store::Disk;

use super::Cluster;

/// How files lose their ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// They are gone.
    Remove,
    /// Each is cut off at a random length.
    Truncate,
}

impl Cluster {
    /// Flips `bits` random bits in files whose path starts with `prefix`.
    pub fn flip_bits(&mut self, id: u16, prefix: &str, bits: usize) -> &mut Self {
        self.flip(id, prefix, bits);
        self.damaged_while_running(id)
    }

    /// Cuts this `share` of the files whose path starts with `prefix`.
    pub fn cut_files(&mut self, id: u16, prefix: &str, share: f64, cut: Cut) -> &mut Self {
        let disk = self.host(id).disk.clone();
        for (path, size) in disk.files().into_iter().filter(|(path, _)| path.starts_with(prefix)) {
            let rng = &mut self.world.rng;
            // These fail if the disk has no power, which only spares the file.
            let _ = match cut {
                _ if !rng.random_bool(share) => Ok(()),
                Cut::Remove => disk.remove(&path),
                Cut::Truncate => disk.truncate(&path, rng.random_range(0..=size)),
            };
        }
        self.damaged_while_running(id)
    }

    pub(super) fn flip(&mut self, id: u16, prefix: &str, bits: usize) {
        let mut paths: Vec<_> = self.disk(id).files().into_keys().collect();
        paths.retain(|path| path.starts_with(prefix));
        for _ in 0..bits.min(bits * paths.len()) {
            let rng = &mut self.world.rng;
            let (path, bit) = (&paths[rng.random_range(0..paths.len())], rng.random());
            self.disk(id).flip_bit(path, bit);
        }
    }

    fn damaged_while_running(&mut self, id: u16) -> &mut Self {
        self.harm(id).host_mut(id).holding.writes_to_damaged_files = true;
        self
    }
}
