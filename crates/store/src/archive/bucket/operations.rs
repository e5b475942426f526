//! The calls of an [`Archive`], as a bucket answers them.

use std::{io, time::Duration};

use bytes::Bytes;
use object_store::{PutMode, path::Path};

use super::{
    BucketArchive,
    notes::{self, Writing},
    trial::{self, Conditional},
    with_root_cause,
};
use crate::{
    Owner,
    archive::{
        Archive, NoteTrouble,
        bucket_answers::{is_not_implemented, not_the_bucket},
    },
    format::MAGIC,
};

impl Archive for BucketArchive {
    fn location(&self) -> String {
        self.location.clone()
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.upload(name, bytes, PutMode::Overwrite)?.map(drop).map_err(with_root_cause)
    }

    /// It takes one conditional put if `old` was put by this. Otherwise it reads first.
    fn replace(&self, name: &str, old: Option<&Bytes>, new: Bytes) -> io::Result<bool> {
        let known = self.replaced.lock().remove(name).filter(|(bytes, _)| Some(bytes) == old);
        let (found, unchanged) = match known {
            Some((bytes, version)) => (Some(bytes), PutMode::Update(version.into())),
            None => self.download(name)?,
        };
        if found.as_ref() != old {
            return Ok(false);
        }
        let answer = match self.put_if(name, &new, unchanged)? {
            Some(answer) => answer,
            None if self.keeps_conditions() || self.get(name)?.as_ref() != old => {
                return Ok(false);
            }
            // Some servers refuse even a true condition.
            None => self.upload(name, new.clone(), PutMode::Overwrite)?.map_err(with_root_cause)?,
        };
        self.replaced.lock().insert(name.to_owned(), (new, answer));
        Ok(true)
    }

    fn replace_note(
        &self,
        name: &str,
        old: Option<&Bytes>,
        note_with: &dyn Fn(u64) -> Bytes,
        patience: Duration,
    ) -> io::Result<Option<Bytes>> {
        let new = note_with(notes::nonce());
        let writing = Writing {
            bucket: self,
            name,
            old,
            new: &new,
            was_throttled: false,
            is_forbidden: false,
        };
        Ok(writing.run(patience)?.then_some(new))
    }

    fn note_trouble(&self) -> Option<NoteTrouble> {
        self.notes.lock().trouble()
    }

    fn require_conditions(&self, owner: Owner) -> io::Result<()> {
        let mut verdict = Err(trial::Flaw::CreatesOnIfMatch);
        if !self.trials.lock().pauses() {
            verdict = trial::run(self, owner)?;
            self.trials.lock().note(verdict);
        }
        verdict.map_err(|flaw| {
            io::Error::new(io::ErrorKind::Unsupported, format!(
                "the bucket does not keep the conditions of puts, so an old process or a late put \
                 could undo its note: it {flaw}. Upgrade its server, or name a `witness.folder`"
            ))
        })
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        match self.upload(name, bytes.clone(), PutMode::Create)? {
            Err(object_store::Error::AlreadyExists { .. }) => {
                let refusal = || not_the_bucket("the put was refused, but no object is in its way");
                self.get(name)?.map(drop).ok_or_else(refusal)
            }
            Err(error) if is_not_implemented(&error) => match self.get(name)? {
                Some(_) => Ok(()),
                None => self.put(name, bytes),
            },
            outcome => outcome.map(drop).map_err(with_root_cause),
        }
    }

    fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        let (answer, _) = self.download(name)?;
        if let Some(bytes) = answer.as_ref().filter(|bytes| !bytes.starts_with(MAGIC)) {
            let (folder, last_part) = name.rsplit_once('/').unwrap_or(("", name));
            if !self.sizes(folder)?.contains(&(last_part.to_owned(), bytes.len() as u64)) {
                return Err(not_the_bucket("the answer is not the object that the bucket lists"));
            }
        }
        Ok(answer)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let found = self.listing(folder)?;
        let paths =
            found.objects.iter().map(|object| &object.location).chain(&found.common_prefixes);
        // Consoles, and servers that keep objects as files, list an empty object for the folder itself.
        let inside = paths.filter(|path| **path != Path::from(folder));
        let mut names: Vec<_> = inside.filter_map(Path::filename).map(str::to_owned).collect();
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn sizes(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let objects = self.listing(folder)?.objects.into_iter();
        Ok(objects.filter_map(|it| Some((it.location.filename()?.to_owned(), it.size))).collect())
    }

    /// That is a segment's packs. Each may then be as many times slower, which its patience allows.
    fn calls_at_once(&self) -> usize {
        4
    }

    fn is_remote(&self) -> bool {
        true
    }
}
