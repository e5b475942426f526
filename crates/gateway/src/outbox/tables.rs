//! What fjall does not tell about the files of the index: their size, and whether they are safe to open.

use std::path::Path;
use std::{fs, io};

use bytes::Buf;
use tidelog_store::Disk;
use xxhash_rust::xxh3::xxh3_128;

/// What a list has of each table: its number, its checksum with the kind of that, and a sequence number.
const ENTRY_BYTES: usize = 33;

/// What all tables in `index` take of `disk`, also those that are being written or are already merged. One that
/// cannot be measured counts as nothing.
pub fn bytes_of_tables(disk: &dyn Disk, index: &str) -> u64 {
    let within = |folder: String| {
        let names = disk.list(&folder).unwrap_or_default();
        names.into_iter().map(move |name| format!("{folder}/{name}"))
    };
    let trees = within(format!("{index}/keyspaces"));
    trees.flat_map(|tree| within(format!("{tree}/tables"))).flat_map(|it| disk.size(&it)).sum()
}

/// fjall writes down the checksum of each tree's list of tables, and never compares it. A table that
/// drops out of a list takes its keys along, while another table still says that they are indexed.
pub fn check_lists_of_tables(index: &Path) -> io::Result<()> {
    let trees = index.join("keyspaces");
    if !trees.try_exists()? {
        return Ok(());
    }
    for tree in fs::read_dir(trees)? {
        let tree = tree?.path();
        // It begins with the number of the list and its checksum. Without it the tree is made anew.
        let current = match fs::read(tree.join("current")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            current => current?,
        };
        let (number, rest) = current.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
        let list = fs::read(tree.join(format!("v{}", u64::from_le_bytes(*number))))?;
        if !rest.starts_with(&xxh3_128(&list).to_le_bytes()) {
            return Err(io::Error::other("a list of tables does not match its checksum"));
        }
        if has_true_counts(&list) != Some(true) {
            return Err(io::Error::other("a list of tables has more runs than it counts"));
        }
    }
    Ok(())
}

/// A list counts the runs of a level in one byte, and earlier releases let more pile up. fjall would read
/// the rest as further levels, and panic if one of those seemed to have an empty run.
fn has_true_counts(list: &[u8]) -> Option<bool> {
    let sections = sfa::Reader::from_reader(&mut io::Cursor::new(list)).ok()?;
    let section = sections.toc().section(b"tables")?;
    let mut rest = list.get(section.pos() as usize..)?.get(..section.len() as usize)?;
    for _level in 0..rest.try_get_u8().ok()? {
        for _run in 0..rest.try_get_u8().ok()? {
            let tables = rest.try_get_u32_le().ok()? as usize;
            rest = rest.get(tables.checked_mul(ENTRY_BYTES)?..)?;
        }
    }
    Some(rest.is_empty())
}
