//! The archive of a production validator: a bucket of S3, or of anything that speaks its protocol.

use std::{
    error::Error as _,
    io, iter,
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
        answered.recv().map_err(io::Error::other)?.map_err(with_root_cause)
    }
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
    check_endpoint(&builder)?;
    Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
}

/// The library accepts an endpoint that it may not use, and then fails each request with "builder error".
fn check_endpoint(builder: &AmazonS3Builder) -> io::Result<()> {
    let setting = |key| builder.get_config_value(&key);
    let endpoint = setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint));
    let allows_http = setting(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
    if endpoint.is_some_and(|it| it.starts_with("http://"))
        && allows_http.as_deref() == Some("false")
    {
        let remedy = "write https://, or add the option allow_http = \"true\"";
        return Err(io::Error::other(format!("its endpoint has no TLS: {remedy}")));
    }
    Ok(())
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

    fn is_remote(&self) -> bool {
        true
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
