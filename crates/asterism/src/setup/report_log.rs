//! Where the report log is stored: the arguments, their checks, and the nodes' `[report_log]`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use asterism_cluster::read_recovery_public_key;
use asterism_envelope::EnvelopeKey;
use asterism_report_log::{
    DEFAULT_REGION, ReportLogConfig, S3Config, StoreRequest, StoreResponse, UnsuitableBucket,
};
use clap::Args;

use super::layout;
use crate::files::{create_private_directory, read_file};

/// How the nodes reach the bucket of an `s3://` URL.
#[derive(Args, Clone)]
pub struct BucketOptions {
    /// TOML file with the bucket's access_key_id and secret_access_key. Each node gets a copy.
    #[arg(
        long = "s3-credentials",
        value_name = "FILE",
        help_heading = "Report log"
    )]
    credentials_path: Option<PathBuf>,
    /// URL of the S3-compatible service [default: the nodes' present one, or that of AWS in the region]
    #[arg(long = "s3-endpoint", value_name = "URL", help_heading = "Report log")]
    endpoint: Option<String>,
    /// Region of the bucket [default: the nodes' present one, or us-east-1]
    #[arg(long = "s3-region", value_name = "REGION", help_heading = "Report log")]
    region: Option<String>,
}

impl BucketOptions {
    /// Takes the region and the endpoint from `former`, unless they are given. An endpoint that is
    /// only the default for the former region follows the new one.
    pub fn with_defaults_from(&self, former: Option<&S3Config>) -> Self {
        let mut options = self.clone();
        if let Some(former) = former {
            options.region.get_or_insert_with(|| former.region.clone());
            if former.endpoint != format_aws_endpoint(&former.region) {
                (options.endpoint).get_or_insert_with(|| former.endpoint.clone());
            }
        }
        options
    }
}

fn format_aws_endpoint(region: &str) -> String {
    format!("https://s3.{region}.amazonaws.com")
}

/// The store of a cluster's report log.
pub enum LogLocation {
    /// `report-log/` in the cluster directory.
    Default,
    /// An absolute path that every node has.
    Directory(PathBuf),
    /// Has the path of the operator's file of credentials.
    Bucket(S3Config),
}

impl LogLocation {
    /// `url` is `s3://BUCKET/PREFIX` or the path of a directory, with or without `file://`.
    pub fn parse_url(
        url: Option<&str>,
        options: &BucketOptions,
        is_local: bool,
        argument_name: &str,
    ) -> Result<Self> {
        if let Some(path) = url.and_then(|url| url.strip_prefix("s3://")) {
            let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
            ensure!(
                !bucket.is_empty() && !path.contains(['?', '#', '@']),
                "the report log's URL is invalid, expected s3://BUCKET or s3://BUCKET/PREFIX"
            );
            let region = options.region.as_deref().unwrap_or(DEFAULT_REGION);
            return Ok(Self::Bucket(S3Config {
                endpoint: (options.endpoint.clone()).unwrap_or_else(|| format_aws_endpoint(region)),
                region: region.into(),
                bucket: bucket.into(),
                prefix: prefix.into(),
                credentials_path: (options.credentials_path.clone())
                    .context("a report log at an s3:// URL needs --s3-credentials")?,
            }));
        }
        ensure!(
            options.credentials_path.is_none()
                && options.endpoint.is_none()
                && options.region.is_none(),
            "--s3-credentials, --s3-endpoint and --s3-region need a report log at an s3:// URL"
        );
        let Some(url) = url else {
            ensure!(
                is_local,
                "nodes on separate machines need {argument_name}, with s3://BUCKET/PREFIX or the path \
                 of a directory that all of them mount"
            );
            return Ok(Self::Default);
        };
        let path = Path::new(url.strip_prefix("file://").unwrap_or(url));
        if url.contains("://") && !url.starts_with("file:///") || !is_local && path.is_relative() {
            bail!("the report log is at {url:?}, expected s3://BUCKET/PREFIX or an absolute path");
        }
        Ok(Self::Directory(std::path::absolute(path)?))
    }

    /// Returns the section of a configuration in `node-N/`.
    pub fn to_config(&self) -> ReportLogConfig {
        let mut config = self.to_operator_config();
        match (self, &mut config.s3) {
            (Self::Default, _) => {
                config.directory = Some(Path::new("..").join(layout::REPORT_LOG_DIRECTORY))
            }
            (_, Some(s3)) => s3.credentials_path = layout::REPORT_LOG_CREDENTIALS_FILE.into(),
            _ => {}
        }
        config
    }

    /// Returns the configuration through which this machine reaches the store.
    pub fn to_operator_config(&self) -> ReportLogConfig {
        let mut config = ReportLogConfig::default();
        match self {
            Self::Default => {}
            Self::Directory(path) => config.directory = Some(path.clone()),
            Self::Bucket(s3) => config.s3 = Some(s3.clone()),
        }
        config
    }

    /// Returns the content of each node's [`layout::REPORT_LOG_CREDENTIALS_FILE`], if it needs one.
    pub fn read_credentials(&self) -> Result<Option<String>> {
        match self {
            Self::Bucket(s3) => read_file(&s3.credentials_path).map(Some),
            _ => Ok(None),
        }
    }

    /// Creates the directory of a log on this machine, for the cluster in `cluster_directory`.
    pub fn create_directory(&self, cluster_directory: &Path) -> Result<()> {
        match self {
            Self::Default => {
                create_private_directory(&cluster_directory.join(layout::REPORT_LOG_DIRECTORY))
            }
            Self::Directory(path) => create_private_directory(path),
            Self::Bucket(_) => Ok(()),
        }
    }

    /// Returns whether the store has the log of the cluster with `recovery_public_key`.
    pub async fn has_log_of(&self, recovery_public_key: EnvelopeKey) -> bool {
        let Ok(store) = self.to_operator_config().open_store() else {
            return false;
        };
        read_recovery_public_key(&*store).await == Ok(Some(recovery_public_key))
    }

    /// Refuses a store that cannot hold the log. It only warns if it cannot reach a bucket, to which
    /// only the nodes may have access.
    pub async fn check_store(&self, must_be_unused: bool) -> Result<()> {
        let config = self.to_operator_config();
        match self {
            Self::Default => return Ok(()),
            Self::Directory(path) if !path.exists() => return Ok(()),
            Self::Directory(_) => {}
            Self::Bucket(s3) => s3.validate_settings("report_log.s3").await?,
        }
        match config.check_bucket().await {
            Err(error) if error.is::<UnsuitableBucket>() => return Err(error),
            Err(error) => {
                eprintln!("warning: cannot check the report log's bucket: {error:#}");
                return Ok(());
            }
            Ok(()) if !must_be_unused => return Ok(()),
            Ok(()) => {}
        }
        for prefix in ["facts", "epochs"] {
            let request = StoreRequest::List {
                prefix: prefix.into(),
                start_after: None,
                max_count: 1,
            };
            ensure!(
                config.open_store()?.execute_request(request).await?
                    == StoreResponse::Entries(Vec::new()),
                "the store has the report log of another cluster in {prefix}/, expected an unused \
                 directory or prefix; to continue that cluster, restore its directory with its \
                 recovery-key.json"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_bucket(
        region: Option<&str>,
        endpoint: Option<&str>,
        former: Option<&S3Config>,
    ) -> S3Config {
        let options = BucketOptions {
            credentials_path: Some("credentials.toml".into()),
            endpoint: endpoint.map(Into::into),
            region: region.map(Into::into),
        };
        let options = options.with_defaults_from(former);
        let location = LogLocation::parse_url(Some("s3://log"), &options, false, "a URL");
        location.unwrap().to_config().s3.unwrap()
    }

    #[test]
    fn omitted_region_and_endpoint_keep_their_former_values() {
        for endpoint in [None, Some("http://store.test")] {
            let former = parse_bucket(Some("eu-west-1"), endpoint, None);
            assert_eq!(parse_bucket(None, None, Some(&former)), former);
            assert_eq!(
                parse_bucket(Some("eu-west-2"), None, Some(&former)),
                parse_bucket(Some("eu-west-2"), endpoint, None)
            );
        }
    }
}
