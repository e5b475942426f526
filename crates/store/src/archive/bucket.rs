//! The archive of a production validator: a bucket of S3, or of anything that speaks its protocol.
//!
//! `docs/reference/settings.md` says what is asked of the server.

mod note_state;
mod notes;
mod operations;
mod trial;

use std::{
    collections::BTreeMap,
    env,
    error::Error as _,
    io, iter,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, PutResult, UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
    prefix::PrefixStore,
};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use self::{note_state::Notes, trial::Conditional};
use super::{
    bucket_answers::{
        has_checksum_of, is_not_implemented, is_throttled, not_the_bucket, proves_absence,
    },
    bucket_settings,
    patience::{Patience, SILENCE, longest_wait},
};
use crate::{Error, Result};

/// More than any pack or listing has.
const LARGEST_ANSWER: usize = 16_000_000;
/// How long a put with a condition waits for a server that limits the writes to one object.
const THROTTLED_FOR: Duration = Duration::from_secs(3);

/// An [`Archive`](super::Archive) in a bucket. Each validator needs a prefix of its own.
pub struct BucketArchive {
    /// The client for all but uploads, which gives up on [`SILENCE`].
    requests: Arc<dyn ObjectStore>,
    /// That limit would count the whole of an upload as silence, so this client has none.
    uploads: Arc<dyn ObjectStore>,
    location: String,
    patience: Patience,
    /// What `replace` has last put under each name, and the version that the server gave it.
    replaced: Mutex<BTreeMap<String, (Bytes, PutResult)>>,
    notes: Mutex<Notes>,
    trials: Mutex<trial::Trials>,
    /// Whether the operator has set `timeout`, which then takes the place of the limits here.
    has_timeout: bool,
    /// A runtime of its own, so that callers need none. It is `None` only while this is dropped.
    runtime: Option<Runtime>,
}

impl BucketArchive {
    /// The archive at `s3://BUCKET/PREFIX`, which is not contacted yet.
    ///
    /// Credentials and region come from the usual `AWS_*` variables or the machine's role. `options`
    /// take precedence, and have `object_store`'s names, such as `endpoint` and `allow_http`.
    pub fn new<'a>(
        url: &str,
        options: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<Self> {
        let variables = env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Self::with_variables(url, variables, options)
    }

    /// The same, with these `variables` in place of the process's own.
    pub fn with_variables<'a>(
        url: &str,
        variables: impl IntoIterator<Item = (String, String)>,
        options: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<Self> {
        let set_up = || {
            let place =
                url.strip_prefix("s3://").ok_or(io::Error::other("write s3://BUCKET/PREFIX"))?;
            let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
            Self::of(bucket_settings::builder(bucket, variables, options)?, bucket, prefix)
        };
        set_up().map_err(|cause| Error::Archive {
            action: "be set up at",
            name: url.to_owned(),
            cause,
        })
    }

    fn of(uploads: AmazonS3Builder, bucket: &str, prefix: &str) -> io::Result<Self> {
        let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let endpoint = endpoints.iter().find_map(|it| uploads.get_config_value(it));
        let server = endpoint.as_deref().map_or("AWS", |it| it.trim_end_matches('/'));
        let location = format!("s3://{bucket}/{} at {server}", Path::from(prefix));
        let [timeout, silence] =
            [ClientConfigKey::Timeout, ClientConfigKey::ReadTimeout].map(AmazonS3ConfigKey::Client);
        let has_timeout = uploads.get_config_value(&timeout).is_some();
        let mut requests = uploads.clone();
        if !has_timeout && uploads.get_config_value(&silence).is_none() {
            requests = requests.with_config(silence, format!("{}s", SILENCE.as_secs()));
        }
        let client = |it| {
            build(it, server.starts_with("http://"))
                .map(|it| Arc::new(PrefixStore::new(it, prefix)))
        };
        let (requests, uploads) = (client(requests)?, client(uploads)?);
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).thread_name("archive").enable_all().build()?;
        let patience = Patience::default();
        let replaced = Mutex::default();
        Ok(Self {
            requests,
            uploads,
            location,
            patience,
            replaced,
            notes: Mutex::default(),
            trials: Mutex::default(),
            has_timeout,
            runtime: Some(runtime),
        })
    }

    /// Waits for a `call` up to its `limit`. The outer error is that it took too long.
    fn wait<T: Send + 'static>(
        &self,
        limit: Duration,
        call: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<object_store::Result<T>> {
        self.wait_at_most(if self.has_timeout { Duration::MAX } else { limit }, call)
    }

    /// The same, whatever the operator has set.
    fn wait_at_most<T: Send + 'static>(
        &self,
        limit: Duration,
        call: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<object_store::Result<T>> {
        let (answer, answered) = mpsc::channel();
        if let Some(runtime) = &self.runtime {
            runtime.spawn(async move { answer.send(tokio::time::timeout(limit, call).await).ok() });
        }
        let too_slow =
            |_| io::Error::new(io::ErrorKind::TimedOut, format!("timed out after {limit:?}"));
        answered.recv().map_err(io::Error::other)?.map_err(too_slow)
    }

    fn listing(&self, folder: &str) -> io::Result<object_store::ListResult> {
        let (bucket, path) = (self.requests.clone(), Path::from(folder));
        let listing = async move { bucket.list_with_delimiter(Some(&path)).await };
        self.wait(longest_wait(LARGEST_ANSWER), listing)?.map_err(with_root_cause)
    }

    /// Puts an object, and makes sure that the bucket has it. The inner error is the server's refusal.
    fn upload(
        &self,
        name: &str,
        bytes: Bytes,
        mode: PutMode,
    ) -> io::Result<object_store::Result<PutResult>> {
        let (bucket, path, sent) = (self.uploads.clone(), Path::from(name), bytes.clone());
        let (size, began) = (bytes.len(), Instant::now());
        let outcome = self.wait(self.patience.limit(size), async move {
            bucket.put_opts(&path, sent.into(), mode.into()).await
        });
        self.patience.note(size, matches!(outcome, Ok(Ok(_))).then(|| began.elapsed()));
        if let Ok(Ok(answer)) = &outcome
            && !has_checksum_of(answer, &bytes)
            && self.download(name)?.0 != Some(bytes)
        {
            return Err(put_that_does_not_come_back());
        }
        outcome
    }

    /// The call that [`Conditional::download`] waits for.
    fn fetch(
        &self,
        name: &str,
    ) -> impl Future<Output = object_store::Result<(Option<Bytes>, PutMode)>> + use<> {
        let (bucket, path) = (self.requests.clone(), Path::from(name));
        async move {
            let object = match bucket.get(&path).await {
                Err(error) if proves_absence(&error) => return Ok((None, PutMode::Create)),
                outcome => outcome?,
            };
            let unchanged = if_tagged(object.meta.e_tag.clone().unwrap_or_default());
            Ok((Some(object.bytes().await?), unchanged))
        }
    }

    fn keeps_conditions(&self) -> bool {
        self.trials.lock().has_passed
    }
}

impl Conditional for BucketArchive {
    fn download(&self, name: &str) -> io::Result<(Option<Bytes>, PutMode)> {
        self.wait(longest_wait(LARGEST_ANSWER), self.fetch(name))?.map_err(with_root_cause)
    }

    fn put_if(
        &self,
        name: &str,
        bytes: &Bytes,
        condition: PutMode,
    ) -> io::Result<Option<PutResult>> {
        use object_store::Error::{AlreadyExists, Precondition};
        let end = Instant::now() + THROTTLED_FOR;
        loop {
            match self.upload(name, bytes.clone(), condition.clone())? {
                Err(Precondition { .. } | AlreadyExists { .. }) => return Ok(None),
                Err(error) if is_not_implemented(&error) => return Ok(None),
                Err(error) if is_throttled(&error) && Instant::now() < end => {
                    thread::sleep(note_state::PAUSE)
                }
                outcome => return outcome.map(Some).map_err(with_root_cause),
            }
        }
    }
}

fn put_that_does_not_come_back() -> io::Error {
    not_the_bucket("the put was answered, but the object does not come back")
}

fn if_tagged(tag: String) -> PutMode {
    PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
}

/// The library says only "error sending request" of a refused connection, a timeout and a bad certificate alike.
fn with_root_cause(error: object_store::Error) -> io::Error {
    let root = iter::successors(error.source(), |cause| (*cause).source()).last();
    let root = root.map(ToString::to_string).unwrap_or_default();
    let error = io::Error::from(error);
    if error.to_string().contains(&root) {
        return error;
    }
    io::Error::new(error.kind(), format!("{error}: {root}"))
}

/// The library makes no client on a machine without certificates, and says only "builder error". An
/// endpoint that `is_plain` needs none, but its proxy and its source of credentials may.
fn build(builder: AmazonS3Builder, is_plain: bool) -> io::Result<AmazonS3> {
    let without = AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
    builder.clone().build().or_else(|error| match builder.with_config(without, "true").build() {
        Ok(client) if is_plain => Ok(client),
        Ok(_) => Err(io::Error::other(format!(
            "{}: install `ca-certificates`, or name a file of certificates in SSL_CERT_FILE",
            with_root_cause(error)
        ))),
        Err(_) => Err(with_root_cause(error)),
    })
}

impl Drop for BucketArchive {
    /// Dropping a runtime the ordinary way panics on another runtime's thread.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
