//! The witnesses that a validator can call with its present configuration (rule X18).

use std::collections::BTreeMap;
use std::io;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use tidelog_store::{Archive, ArchiveKey, BucketArchive, Owner, Site, Store, Witness};

use super::place::Folder;
use super::succession::{OtherServer, Surroundings};
use crate::{Config, Error};

/// What stands between a bucket's address and its server in a [`Site`].
const AT: &str = " at ";

pub(super) struct Sites {
    owner: Owner,
    key: ArchiveKey,
    bucket: Option<Arc<dyn Archive>>,
    /// That of `witness.bucket`, which takes the place of the archive's.
    own_bucket: Option<Arc<dyn Archive>>,
    bucket_options: BTreeMap<String, String>,
    /// See [`Surroundings`].
    pub is_rehearsal: bool,
    first_witness: Option<Site>,
}

/// The folder in which `tidelog dev` appoints the validators of this cluster file.
pub(super) fn first_witness(cluster_file: &Path) -> io::Result<PathBuf> {
    path::absolute(cluster_file.with_file_name("first-witness"))
}

/// The bucket at `url`, on the server of the archive's.
pub(super) fn open_bucket(
    config: &Config,
    url: Option<&str>,
) -> Result<Option<Arc<dyn Archive>>, Error> {
    let options = config.file.archive.options.iter().map(|(key, value)| (&**key, &**value));
    let bucket = url.map(|url| BucketArchive::new(url, options)).transpose()?;
    Ok(bucket.map(|it| Arc::new(it) as Arc<dyn Archive>))
}

fn folder_site(folder: PathBuf) -> Site {
    Site::Folder(folder.to_string_lossy().into_owned())
}

impl Sites {
    pub fn new(config: &Config, bucket: Option<Arc<dyn Archive>>) -> Result<Self, Error> {
        let first_witness = first_witness(&config.file.cluster).and_then(|it| it.canonicalize());
        Ok(Self {
            own_bucket: open_bucket(config, config.file.witness.bucket.as_deref())?,
            owner: config.store_settings().owner(),
            key: config.archive_key(),
            bucket: bucket.filter(|_| config.file.archive.bucket.is_some()),
            bucket_options: config.file.archive.options.clone(),
            is_rehearsal: config.is_witness_local(),
            first_witness: first_witness.ok().filter(|_| config.is_rehearsal).map(folder_site),
        })
    }

    /// Makes sure that the witness in `folder`, or else in the bucket, may be written to.
    pub fn prepare(&self, folder: Option<&Folder>, store: &Store) -> io::Result<()> {
        match (folder, &self.own_bucket) {
            (Some(folder), _) => folder.fault()?.map_or(Ok(()), |it| Err(io::Error::other(it))),
            (None, Some(bucket)) => bucket.require_conditions(self.owner),
            // Nothing is written to an archive before it names its owner.
            (None, None) => store.claim_archive_as_witness(),
        }
    }

    /// Those of a gate that knows nothing of the disk's last stamp.
    pub fn surroundings(self: &Arc<Self>) -> Surroundings {
        let sites = self.clone();
        Surroundings {
            open: Box::new(move |site| sites.at(site)),
            is_rehearsal: self.is_rehearsal,
            first_witness: self.first_witness.clone(),
            last_counter: None,
        }
    }

    pub fn in_bucket(&self) -> Option<Witness> {
        let bucket = self.own_bucket.clone().or(self.bucket.clone())?;
        Some(Witness::in_archive(bucket, self.owner, self.key))
    }

    /// The witness in `folder`, or else in the bucket.
    pub fn present(&self, folder: Option<&Folder>) -> Witness {
        let witness = folder.map(|it| Witness::in_folder(it.path.clone(), self.owner, self.key));
        witness.or_else(|| self.in_bucket()).expect("only a bucket takes the place of a folder")
    }

    /// The witness at `site`. The configured credentials go to no other server than the configured one.
    pub fn at(&self, site: &Site) -> io::Result<Witness> {
        let bucket = match site {
            Site::Folder(path) => return Ok(Witness::in_folder(path.into(), self.owner, self.key)),
            Site::Bucket(place) => {
                self.bucket_at(place.rsplit_once(AT).map_or(place, |it| it.0))?
            }
        };
        let witness = Witness::in_archive(bucket, self.owner, self.key);
        (witness.site() == *site).then_some(witness).ok_or_else(not_configured)
    }

    fn bucket_at(&self, url: &str) -> io::Result<Arc<dyn Archive>> {
        self.bucket.as_ref().ok_or_else(not_configured)?;
        let options = self.bucket_options.iter().map(|(key, value)| (&**key, &**value));
        Ok(Arc::new(BucketArchive::new(url, options).map_err(io::Error::other)?))
    }

    /// The site that an operator means by a folder, by `s3://BUCKET/PREFIX`, or by what the log calls it.
    pub fn named(&self, place: &str) -> io::Result<Site> {
        Ok(match place.starts_with("s3://") {
            true if place.contains(AT) => Site::Bucket(place.into()),
            true => Site::Bucket(self.bucket_at(place)?.location()),
            false => folder_site(path::absolute(place)?),
        })
    }
}

fn not_configured() -> io::Error {
    io::Error::other(OtherServer)
}
