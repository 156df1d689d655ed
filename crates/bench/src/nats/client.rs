//! The part of the NATS client protocol that the benchmark needs. It is kept lean, so that the
//! servers get nearly all of the machine.

use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
const BUFFER_BYTES: usize = 64 << 10;

pub struct Connection {
    reader: BufReader<TcpStream>,
    pub publisher: Publisher,
    /// The subject to which this connection is subscribed, as to those one level below it.
    pub inbox: String,
}

#[derive(Clone)]
pub struct Publisher(Arc<Mutex<BufWriter<TcpStream>>>);

pub struct Message {
    subject: String,
    pub reply_subject: Option<String>,
    pub payload: Vec<u8>,
}

impl Message {
    /// Returns the last token of the subject, if this message confirms that a publication is stored.
    pub fn parse_stored_index(&self) -> Option<usize> {
        let answer: Value = serde_json::from_slice(&self.payload).ok()?;
        self.subject.rsplit_once('.').filter(|_| answer.get("error").is_none())?.1.parse().ok()
    }
}

impl Connection {
    pub fn open(address: SocketAddr) -> Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(READ_TIMEOUT))?;
        stream.set_write_timeout(Some(READ_TIMEOUT))?;
        let inbox = format!("_INBOX.{:x}", rand::random::<u64>());
        let mut writer = BufWriter::with_capacity(BUFFER_BYTES, stream.try_clone()?);
        write!(writer, "CONNECT {{\"verbose\":false,\"headers\":true}}\r\nSUB {inbox} 1\r\n")?;
        write!(writer, "SUB {inbox}.* 2\r\n")?;
        writer.flush()?;
        let publisher = Publisher(Arc::new(Mutex::new(writer)));
        Ok(Self { reader: BufReader::with_capacity(BUFFER_BYTES, stream), publisher, inbox })
    }

    pub fn set_read_timeout(&self, timeout: Duration) -> Result<()> {
        Ok(self.reader.get_ref().set_read_timeout(Some(timeout))?)
    }

    /// Calls the JetStream API. A null `request` sends no body.
    pub fn call_api(&mut self, endpoint: &str, request: &Value) -> Result<Value> {
        let body = if request.is_null() { String::new() } else { request.to_string() };
        self.publisher.publish(&format!("$JS.API.{endpoint}"), &self.inbox, body.as_bytes())?;
        self.publisher.flush()?;
        let response: Value = serde_json::from_slice(&self.read_message()?.payload)?;
        ensure!(response.get("error").is_none(), "NATS refused {endpoint}: {response}");
        Ok(response)
    }

    /// Flushes what was published before it waits for the server.
    pub fn read_message(&mut self) -> Result<Message> {
        loop {
            if self.reader.buffer().is_empty() {
                self.publisher.flush_if_unlocked()?;
            }
            let mut line = String::new();
            self.reader.read_line(&mut line).context("NATS sent nothing")?;
            let (reply_subject, header_size, total_size) = match line
                .split_whitespace()
                .collect::<Vec<_>>()[..]
            {
                ["MSG", _, _, ref reply @ .., size] => {
                    (reply.first().map(ToString::to_string), 0, size.parse()?)
                }
                ["HMSG", _, _, ref reply @ .., header_size, size] => {
                    (reply.first().map(ToString::to_string), header_size.parse()?, size.parse()?)
                }
                ["PING"] => {
                    self.publisher.lock_writer().write_all(b"PONG\r\n")?;
                    continue;
                }
                ["INFO", ..] => continue,
                _ => bail!("unexpected line from NATS: {line:?}"),
            };
            let mut body = vec![0; total_size + "\r\n".len()];
            self.reader.read_exact(&mut body)?;
            let subject = line.split_whitespace().nth(1).unwrap_or_default().to_owned();
            return Ok(Message {
                subject,
                reply_subject,
                payload: body[header_size..total_size].to_vec(),
            });
        }
    }
}

impl Publisher {
    /// `reply_subject` may be empty.
    pub fn publish(&self, subject: &str, reply_subject: &str, payload: &[u8]) -> Result<()> {
        self.write_message(
            format_args!("PUB {subject} {reply_subject} {}\r\n", payload.len()),
            payload,
        )
    }

    /// JetStream deduplicates by `message_id`.
    pub fn publish_with_id(
        &self,
        subject: &str,
        reply_subject: &str,
        message_id: usize,
        payload: &[u8],
    ) -> Result<()> {
        let header = format!("NATS/1.0\r\nNats-Msg-Id: {message_id:032x}\r\n\r\n");
        let (header_size, total_size) = (header.len(), header.len() + payload.len());
        self.write_message(
            format_args!("HPUB {subject} {reply_subject} {header_size} {total_size}\r\n{header}"),
            payload,
        )
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.lock_writer().flush()?)
    }

    /// A thread that holds the lock flushes by itself.
    fn flush_if_unlocked(&self) -> Result<()> {
        Ok(self.0.try_lock().map_or(Ok(()), |mut writer| writer.flush())?)
    }

    fn write_message(&self, prefix: std::fmt::Arguments, payload: &[u8]) -> Result<()> {
        let mut writer = self.lock_writer();
        writer.write_fmt(prefix)?;
        writer.write_all(payload)?;
        Ok(writer.write_all(b"\r\n")?)
    }

    fn lock_writer(&self) -> MutexGuard<'_, BufWriter<TcpStream>> {
        self.0.lock().expect("no thread panics while it writes")
    }
}
