//! Measures, copies and damages a validator's data folder, knowing almost nothing of what is in it.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use walkdir::WalkDir;

const CHUNK_STORE: &str = "chunks";
const FLIPS_PER_FILE: usize = 8;

/// The size of a data folder.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The bytes of its chunk store.
    pub chunk_store: u64,
    /// All its bytes.
    pub total: u64,
}

/// Each file with its length, in a fixed order. One that vanishes meanwhile is left out.
fn files(folder: &Path) -> impl Iterator<Item = (PathBuf, u64)> {
    WalkDir::new(folder).sort_by_file_name().into_iter().flatten().filter_map(|entry| {
        let metadata = entry.metadata().ok().filter(|metadata| metadata.is_file())?;
        Some((entry.into_path(), metadata.len()))
    })
}

/// How large the folder `data` is now.
pub fn usage(data: &Path) -> Usage {
    let chunk_store = data.join(CHUNK_STORE);
    files(data).fold(Usage::default(), |sum, (path, length)| Usage {
        chunk_store: sum.chunk_store + if path.starts_with(&chunk_store) { length } else { 0 },
        total: sum.total + length,
    })
}

/// Leaves `data` an empty folder, as a new disk would be.
pub fn wipe(data: &Path) -> io::Result<()> {
    match fs::remove_dir_all(data) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => fs::create_dir(data),
    }
}

/// Makes `to` a copy of `from`, which nothing may be writing.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    for entry in WalkDir::new(from).min_depth(1) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Flips some bytes in each of `count` files that have any, and returns those files.
pub fn corrupt(data: &Path, count: usize, rng: &mut impl Rng) -> io::Result<Vec<PathBuf>> {
    let mut victims: Vec<_> = files(data).filter(|(_, length)| *length > 0).collect();
    victims.shuffle(rng);
    victims.truncate(count);
    for (path, length) in &victims {
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        for _ in 0..FLIPS_PER_FILE {
            let (offset, mut byte) = (rng.random_range(0..*length), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ rng.random_range(1..=u8::MAX)], offset)?;
        }
    }
    Ok(victims.into_iter().map(|(path, _)| path).collect())
}
