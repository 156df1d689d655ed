//! Posts a process's alerts to a URL, in order and at least once.
//!
//! The durable alert log is the queue, so a receiver that is down costs one batch of memory, and a
//! restart loses nothing. The URL often contains a secret, and is never logged.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, USER_AGENT};
use hyper::{Request, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::task::JoinSet;

use crate::alerts::NumberedAlert;
use crate::scheduling::Backoff;

/// Also the least time between two requests, which is the rate that chat services accept.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// An absolute `http` or `https` URL.
#[derive(Clone, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct WebhookUrl(Uri);

impl TryFrom<String> for WebhookUrl {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let url = (text.trim().parse::<Uri>().ok())
            .filter(|url| matches!(url.scheme_str(), Some("http" | "https")))
            .ok_or("expected a URL that starts with http:// or https://")?;
        if url.authority().is_some_and(|authority| authority.as_str().contains('@')) {
            return Err("a user name is not supported; put the secret in the path or the query");
        }
        Ok(Self(url))
    }
}

impl std::fmt::Debug for WebhookUrl {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.0.host().unwrap_or_default())
    }
}

pub struct Webhook {
    client: Client<HttpsConnector<HttpConnector>, String>,
    url: WebhookUrl,
    /// Names this process to the receiver.
    source: String,
}

impl Webhook {
    /// Fails if `url` needs TLS and the system has no root certificates.
    pub fn new(url: WebhookUrl, source: String) -> io::Result<Self> {
        let connector =
            crate::https_connector::build_https_connector(url.0.scheme_str() == Some("https"))
                .map_err(|error| io::Error::other(format!("alert_webhook {error}")))?;
        let client =
            Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build(connector);
        Ok(Self { client, url, source })
    }

    /// Delivers alerts until the result is dropped. `read_alerts` passes its argument to
    /// [`crate::alerts::AlertLog::read_undelivered`], and yields `None` if the machine is busy.
    pub fn spawn_delivery<F>(
        self,
        read_alerts: impl Fn(Option<u64>) -> F + Send + 'static,
    ) -> JoinSet<()>
    where
        F: Future<Output = Option<Vec<NumberedAlert>>> + Send,
    {
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut last_delivered = None;
            loop {
                let alerts = read_alerts(last_delivered).await.unwrap_or_default();
                if let Some(last) = alerts.last() {
                    self.post_until_accepted(&alerts).await;
                    last_delivered = Some(last.number);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
        task
    }

    async fn post_until_accepted(&self, alerts: &[NumberedAlert]) {
        let mut backoff = Backoff::default();
        while let Err(error) = self.post_alerts(alerts).await {
            let retry_delay = backoff.record_failure(POLL_INTERVAL..=MAX_RETRY_DELAY);
            tracing::warn!(host = ?self.url, error, ?retry_delay, "the alert webhook failed");
            tokio::time::sleep(retry_delay).await;
        }
    }

    async fn post_alerts(
        &self,
        alerts: &[NumberedAlert],
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let text = format!("Zoweave {}: {}", self.source, summarize_alerts(alerts));
        let body = serde_json::json!({ "text": text, "source": self.source, "alerts": alerts });
        let request = Request::post(self.url.0.clone())
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, concat!("zoweave/", env!("CARGO_PKG_VERSION")))
            .body(body.to_string())?;
        let response =
            tokio::time::timeout(REQUEST_TIMEOUT, self.client.request(request)).await??;
        match response.status() {
            status if status.is_success() => Ok(()),
            status => Err(format!("the receiver answered {status}").into()),
        }
    }
}

/// Contains no text from a peer, since chat services interpret markup.
fn summarize_alerts(alerts: &[NumberedAlert]) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    for NumberedAlert { alert, .. } in alerts {
        *counts.entry(alert.kind.as_str()).or_default() += 1;
    }
    let parts: Vec<_> = counts.iter().map(|(kind, count)| format!("{kind} ({count})")).collect();
    parts.join(", ")
}
