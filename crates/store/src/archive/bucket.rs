//! The archive of a production validator: a bucket of S3, or of anything that speaks its protocol.

use std::{
    io,
    sync::{Arc, mpsc},
    time::Duration,
};

use bytes::Bytes;
use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
    prefix::PrefixStore,
};
use tokio::runtime::{Builder, Runtime};

use super::Archive;
use crate::{Error, Result, disk::if_present};

/// Maintenance tries again by itself, so long retries here would only delay the alarm.
const RETRIES: usize = 2;
const RETRY_FOR: Duration = Duration::from_secs(10);
const CONNECT_TIMEOUT: &str = "3s";

/// An [`Archive`] in a bucket. Each validator needs a prefix of its own.
pub struct BucketArchive {
    bucket: Arc<dyn ObjectStore>,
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
        let failed = |cause| Error::Archive { action: "be set up at", name: url.to_owned(), cause };
        let bucket = configure(url, options).map_err(failed)?;
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).thread_name("archive").enable_all().build();
        Ok(Self { bucket, runtime: Some(runtime.map_err(failed)?) })
    }

    fn wait<T, F>(&self, call: impl FnOnce(Arc<dyn ObjectStore>) -> F) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let (call, (answer, answered)) = (call(self.bucket.clone()), mpsc::channel());
        if let Some(runtime) = &self.runtime {
            runtime.spawn(async move { answer.send(call.await).ok() });
        }
        Ok(answered.recv().map_err(io::Error::other)??)
    }
}

fn configure<'a>(
    url: &str,
    options: impl IntoIterator<Item = (&'a str, &'a str)>,
) -> io::Result<Arc<dyn ObjectStore>> {
    let place = url.strip_prefix("s3://").ok_or(io::Error::other("write s3://BUCKET/PREFIX"))?;
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let retry =
        RetryConfig { max_retries: RETRIES, retry_timeout: RETRY_FOR, ..Default::default() };
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        .with_retry(retry)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ConnectTimeout), CONNECT_TIMEOUT);
    for (key, value) in options {
        builder = builder.with_config(key.parse()?, value);
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
}

impl Archive for BucketArchive {
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let path = Path::from(name);
        self.wait(|bucket| async move { bucket.put(&path, bytes.into()).await }).map(drop)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let path = Path::from(name);
        self.wait(|bucket| async move {
            match bucket.put_opts(&path, bytes.clone().into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                // The operator has set `conditional_put = "disabled"`, for a server that lacks it.
                Err(object_store::Error::NotImplemented { .. }) => match bucket.head(&path).await {
                    Err(object_store::Error::NotFound { .. }) => {
                        bucket.put(&path, bytes.into()).await.map(drop)
                    }
                    found => found.map(drop),
                },
                outcome => outcome.map(drop),
            }
        })
    }

    fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        let path = Path::from(name);
        if_present(self.wait(|bucket| async move { bucket.get(&path).await?.bytes().await }))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let path = Path::from(folder);
        let found =
            self.wait(|bucket| async move { bucket.list_with_delimiter(Some(&path)).await })?;
        let paths =
            found.objects.iter().map(|object| &object.location).chain(&found.common_prefixes);
        let mut names: Vec<_> = paths.filter_map(Path::filename).map(str::to_owned).collect();
        names.sort();
        Ok(names)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        let path = Path::from(name);
        if_present(self.wait(|bucket| async move { bucket.delete(&path).await })).map(drop)
    }
}

impl Drop for BucketArchive {
    /// Dropping a runtime the ordinary way panics on another runtime's thread.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
