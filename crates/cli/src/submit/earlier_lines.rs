//! Taking over the hashes of the lines that an earlier release has sent under a key.
//!
//! Such a run may still be going on. It would not heed the mark of [`sent_lines`](super::sent_lines), so the two cannot
//! share a file. But it stops at a line for which its file has another hash, and it skips no line. So its
//! file is copied, and gets a false hash wherever it could add one.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use tempfile::NamedTempFile;

use super::sent_lines::{HASH_BYTES, LineHash, UNKNOWN};

const EXTENSION: &str = "lines";
const STOP: LineHash = [u8::MAX; _];

/// Makes sure that the file is there. The run that has made `key` may be just about to make it.
pub fn expect(key: &Path) -> io::Result<()> {
    File::options().append(true).create(true).open(key.with_extension(EXTENSION)).map(drop)
}

/// Copies the earlier hashes of `key` to `copy`, unless there are none or that was done. The caller syncs the folder.
pub fn take_over(key: &Path, copy: &Path) -> io::Result<()> {
    let (path, mark) = (key.with_extension(EXTENSION), key.with_extension("mark"));
    if !path.try_exists()? {
        return Ok(());
    }
    let earlier = File::options().read(true).write(true).open(path)?;
    earlier.lock()?;
    if copy.try_exists()? {
        return Ok(());
    }
    // One release cuts its file back to a mark of its own, which would take away the stop.
    if mark.try_exists()? {
        File::create(mark)?;
    }
    let temporary = NamedTempFile::new_in(key.parent().unwrap_or(Path::new(".")))?;
    copy_and_stop(&earlier, temporary.as_file())?;
    temporary.as_file().sync_all()?;
    temporary.persist(copy)?;
    Ok(())
}

fn copy_and_stop(earlier: &File, copy: &File) -> io::Result<()> {
    let (mut reader, mut writer) = (BufReader::new(earlier), BufWriter::new(copy));
    let (mut hash, mut offset) = (UNKNOWN, 0);
    loop {
        match reader.read_exact(&mut hash) {
            Err(end) if end.kind() == ErrorKind::UnexpectedEof => break,
            read => read?,
        }
        if hash == UNKNOWN {
            earlier.write_all_at(&STOP, offset)?;
        }
        // A stop that is there already is that of a run which was killed in this.
        writer.write_all(if hash == STOP { &UNKNOWN } else { &hash })?;
        offset += HASH_BYTES;
    }
    earlier.write_all_at(&STOP, offset)?;
    writer.flush()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::sent_lines::SentLines;
    use super::*;

    #[test]
    fn the_earlier_release_is_stopped_at_each_line_that_it_lacks_and_this_one_is_not() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        let (path, mark) = (key.with_extension(EXTENSION), key.with_extension("mark"));
        fs::write(&path, [UNKNOWN, *b"bob's..."].as_flattened()).unwrap();
        fs::write(&mark, [0]).unwrap();
        // This one was killed before its copy had its name.
        take_over(&key, &folder.path().join("lost")).unwrap();
        assert_eq!(fs::read(&path).unwrap(), [STOP, *b"bob's...", STOP].as_flattened());
        assert!(fs::read(&mark).unwrap().is_empty());

        let claim = |line, text: &'static str| {
            SentLines::open(&key).unwrap().claim(line, &[text.into()]).unwrap()
        };
        assert_eq!(
            [claim(0, "alice"), claim(1, "alice"), claim(2, "carol"), claim(2, "alice")],
            [None, Some(1), None, Some(2)]
        );
    }

    /// Nothing tells these bytes from the hash of a line that was paid.
    #[test]
    #[should_panic(expected = "known issue")]
    fn garbage_that_a_power_cut_has_left_under_an_earlier_release_stops_no_run() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        fs::write(key.with_extension(EXTENSION), b"rubbish.").unwrap();
        let other = SentLines::open(&key).unwrap().claim(0, &["alice".into()]).unwrap();
        assert!(other.is_none(), "known issue: a line that was never sent is refused");
    }
}
