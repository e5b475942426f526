//! What the S3 client is told. Our defaults give way to the `AWS_*` variables, and those to the options.
//!
//! The library has several names for some settings, and an order of its own among them. So an option
//! silences every variable that is about the same [`Subject`], under whatever name.

use std::{io, time::Duration};

use object_store::{
    ClientConfigKey, ClientOptions, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key},
};

use super::bucket_answers::StrictConnector;

/// Maintenance tries again by itself, so long retries here would only delay the alarm.
const RETRIES: usize = 2;
const RETRY_FOR: Duration = Duration::from_secs(10);
/// It includes the name's look-up, which takes 5 s longer for each packet that is lost.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// What a setting is about.
#[derive(PartialEq)]
enum Subject {
    Endpoint,
    Region,
    Credentials,
    Other(Key),
}

impl Subject {
    fn of(key: Key) -> Self {
        match key {
            Key::Endpoint | Key::S3Endpoint => Self::Endpoint,
            Key::Region | Key::DefaultRegion => Self::Region,
            Key::AccessKeyId
            | Key::SecretAccessKey
            | Key::Token
            | Key::SkipSignature
            | Key::WebIdentityTokenFile
            | Key::RoleArn
            | Key::ContainerCredentialsRelativeUri
            | Key::ContainerCredentialsFullUri
            | Key::ContainerAuthorizationTokenFile => Self::Credentials,
            other => Self::Other(other),
        }
    }

    /// Whether the `options` leave no room for the variable `key`. Credentials can be completed by
    /// variables of their own kind, since a secret is often kept out of the file that has the key's id.
    fn is_settled(key: Key, options: &[(Key, &str)]) -> bool {
        let has = |wanted| options.iter().any(|(key, _)| *key == wanted);
        let completes = match key {
            Key::AccessKeyId | Key::SecretAccessKey | Key::Token => {
                has(Key::AccessKeyId) != has(Key::SecretAccessKey)
            }
            Key::WebIdentityTokenFile | Key::RoleArn => {
                has(Key::WebIdentityTokenFile) != has(Key::RoleArn)
            }
            _ => false,
        };
        !completes && options.iter().any(|(option, _)| Self::of(*option) == Self::of(key))
    }
}

pub(super) fn builder<'a>(
    bucket: &str,
    variables: impl IntoIterator<Item = (String, String)>,
    options: impl IntoIterator<Item = (&'a str, &'a str)>,
) -> io::Result<AmazonS3Builder> {
    let retry =
        RetryConfig { max_retries: RETRIES, retry_timeout: RETRY_FOR, ..Default::default() };
    // The library would give any transfer 30 s, whatever its size.
    let client = ClientOptions::new().with_timeout_disabled().with_connect_timeout(CONNECT_TIMEOUT);
    let mut builder = AmazonS3Builder::new().with_retry(retry).with_client_options(client);

    let options = options.into_iter().map(|(key, value)| Ok((key.parse()?, value)));
    let options = options.collect::<io::Result<Vec<_>>>()?;
    // Service managers and container files often pass on a variable that is not set as an empty one.
    for (name, value) in variables.into_iter().filter(|(_, value)| !value.is_empty()) {
        let key = name.starts_with("AWS_").then(|| name.to_ascii_lowercase().parse().ok());
        if let Some(key) = key.flatten().filter(|key| !Subject::is_settled(*key, &options)) {
            builder = builder.with_config(key, value);
        }
    }
    builder = builder.with_bucket_name(bucket).with_http_connector(StrictConnector);
    builder = options.into_iter().fold(builder, |it, (key, value)| it.with_config(key, value));
    check_endpoint(&builder)?;
    Ok(builder)
}

/// The library accepts an endpoint that it may not use, and then fails each request with "builder error".
fn check_endpoint(builder: &AmazonS3Builder) -> io::Result<()> {
    let setting = |key| builder.get_config_value(&key);
    let endpoint = setting(Key::S3Endpoint).or(setting(Key::Endpoint));
    // Every failed request would quote it.
    if endpoint.as_ref().is_some_and(|it| it.contains('@')) {
        let remedy = "give the options access_key_id and secret_access_key instead";
        return Err(io::Error::other(format!("its endpoint has a user or a password: {remedy}")));
    }
    let allows_http = setting(Key::Client(ClientConfigKey::AllowHttp));
    if endpoint.is_some_and(|it| it.starts_with("http://"))
        && allows_http.as_deref() == Some("false")
    {
        let remedy = "write https://, or add the option allow_http = \"true\"";
        return Err(io::Error::other(format!("its endpoint has no TLS: {remedy}")));
    }
    Ok(())
}
