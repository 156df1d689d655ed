//! Proves who wrote a backup in a bucket, which its encryption does not.
//!
//! Each hub and node has its own backup secret, which keys two BLAKE3 MACs: one after the manifest, so that
//! a foreign backup is refused before any row is parsed, and one over the whole plaintext at its end.
//! The secret derives from the private key that decrypts backups, so whoever can restore can recreate it.

use std::io::{self, BufRead, Read, Write};
use std::path::Path;

use age::secrecy::ExposeSecret;
use anyhow::{Context, Result, ensure};
use zeroize::Zeroizing;
use zoweave_protocol::Name;
use zoweave_runtime::config::{BackupConfig, CommonConfig};
use zoweave_runtime::files;

const DERIVATION_CONTEXT: &str = "zoweave/4/backup-secret";
/// Above the manifest of a node that has replaced its secret thousands of times.
const MAX_HEADER_BYTES: u64 = 1 << 20;

pub struct BackupSecret(Zeroizing<[u8; blake3::KEY_LEN]>);

/// Must be finished with [`Self::finish`].
pub struct MacWriter<W> {
    inner: W,
    hasher: blake3::Hasher,
}

/// Fails at the end of its input, unless that has the MAC of all that precedes it.
pub struct MacReader<R> {
    inner: R,
    hasher: blake3::Hasher,
    /// The last [`blake3::OUT_LEN`] bytes of `inner` so far.
    tail: Vec<u8>,
}

impl BackupSecret {
    pub fn derive(identity_file: &Path, name: &Name) -> Result<Self> {
        let text = Zeroizing::new(files::read_text(identity_file)?);
        let identity =
            (text.lines().find_map(|line| line.trim().parse::<age::pq::Identity>().ok()))
                .with_context(|| {
                    format!("{} is not a key from `zoweave backup keygen`", identity_file.display())
                })?;
        let material = Zeroizing::new(format!("{}\n{name}", identity.to_string().expose_secret()));
        Ok(Self(Zeroizing::new(blake3::derive_key(DERIVATION_CONTEXT, material.as_bytes()))))
    }

    pub fn read(config: &CommonConfig) -> Result<Self> {
        let path = config.secrets_directory.join(BackupConfig::SECRET_FILE);
        let seed = files::read_seed_file(&path).context(
            "backups in a bucket need a backup secret; create it with `zoweave backup derive-secret`",
        )?;
        Ok(Self(Zeroizing::new(seed)))
    }

    pub fn create_file(&self, path: &Path) -> Result<()> {
        Ok(files::create_secret_file(path, &Zeroizing::new(hex::encode(*self.0)))?)
    }

    /// Writes the line `header` and its MAC.
    pub fn start_writing<W: Write>(&self, inner: W, header: &str) -> io::Result<MacWriter<W>> {
        let mut writer = MacWriter { inner, hasher: blake3::Hasher::new_keyed(&self.0) };
        writeln!(writer, "{header}")?;
        let mac = writer.hasher.finalize();
        writer.write_all(mac.as_bytes())?;
        Ok(writer)
    }

    /// Returns the verified header, and a reader of the rest.
    pub fn start_reading<R: BufRead>(&self, mut inner: R) -> Result<(String, MacReader<R>)> {
        let (mut header, mut mac) = (String::new(), Vec::new());
        inner.by_ref().take(MAX_HEADER_BYTES).read_line(&mut header)?;
        inner.by_ref().take(blake3::OUT_LEN as u64).read_to_end(&mut mac)?;
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        // The comparison takes constant time.
        ensure!(
            hasher.update(header.as_bytes()).finalize() == *mac,
            "it was not written with this secrets/{}: it is forged, another hub's or node's, or from before that secret was replaced",
            BackupConfig::SECRET_FILE
        );
        hasher.update(&mac);
        let mut tail = vec![0; blake3::OUT_LEN];
        inner.read_exact(&mut tail)?;
        Ok((header, MacReader { inner, hasher, tail }))
    }
}

impl<W: Write> MacWriter<W> {
    pub fn finish(mut self) -> io::Result<W> {
        self.inner.write_all(self.hasher.finalize().as_bytes())?;
        Ok(self.inner)
    }
}

impl<W: Write> Write for MacWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.inner.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl<R: Read> Read for MacReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.inner.read(buffer)?;
        if length == 0 && !buffer.is_empty() && self.hasher.finalize() != *self.tail {
            let message = "the backup's rows were changed after it was written";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.tail.extend_from_slice(&buffer[..length]);
        buffer[..length].copy_from_slice(&self.tail[..length]);
        self.tail.drain(..length);
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_stream(secret: &BackupSecret, stream: &[u8]) -> Result<(String, Vec<u8>)> {
        let ((header, mut reader), mut rows) = (secret.start_reading(stream)?, Vec::new());
        reader.read_to_end(&mut rows)?;
        Ok((header, rows))
    }

    #[test]
    fn only_the_unchanged_stream_of_the_same_secret_is_read() {
        let [secret, other_secret] = [1, 2].map(|byte| BackupSecret(Zeroizing::new([byte; 32])));
        let rows = Vec::from_iter(0..100);
        let mut writer = secret.start_writing(Vec::new(), "header").unwrap();
        writer.write_all(&rows).unwrap();
        let stream = writer.finish().unwrap();

        assert_eq!(read_stream(&secret, &stream).unwrap(), ("header\n".to_owned(), rows));
        assert!(other_secret.start_reading(&stream[..]).is_err());
        assert!(read_stream(&secret, &[&stream[..], &[0]].concat()).is_err());
        for index in 0..stream.len() {
            let mut changed = stream.clone();
            changed[index] ^= 1;
            assert!(read_stream(&secret, &changed).is_err(), "byte {index}");
            assert!(read_stream(&secret, &stream[..index]).is_err(), "length {index}");
        }
    }
}
