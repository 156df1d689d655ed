//! Opens many links at once to an echo machine in the same process, while one established link
//! measures round trips: `cargo run --release -p zoweave-runtime --example link_benchmark`.

use std::error::Error;
use std::time::{Duration, Instant};

use zoweave_protocol::SigningKey;
use zoweave_protocol::wire::LinkError;
use zoweave_runtime::driver::{Driver, DriverOptions};
use zoweave_runtime::network::{ClientLink, LinkClosed, bind_listener};
use zoweave_runtime::{Input, Io, Machine, process};

const LINK_COUNT: usize = 8000;

struct Echo;

impl Machine for Echo {
    type Config = ();
    type Command = ();
    type Reply = ();

    fn start((): (), _io: &mut Io<()>) -> Self {
        Self
    }

    fn handle_input(&mut self, io: &mut Io<()>, input: Input<()>) {
        if let Input::Frame { link, frame } = input {
            io.send(link, frame);
        }
    }

    fn flush(&mut self, _io: &mut Io<()>) {}

    fn next_timeout(&self) -> Option<zoweave_protocol::Instant> {
        None
    }

    fn is_stopped(&self) -> bool {
        true
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    process::raise_descriptor_limit();
    let (directory, key) = (tempfile::tempdir()?, SigningKey::from_seed(process::generate_seed()));
    zoweave_runtime::store::disk::create_store(directory.path())?;
    let listener = bind_listener("127.0.0.1:0".parse()?)?;
    let (address, public_key) = (listener.local_addr()?, key.public_key());
    let options = DriverOptions {
        server: Some((key, listener)),
        ..DriverOptions::new(directory.path().into())
    };
    let runtime = process::build_runtime()?;
    let server =
        async { Driver::<Echo>::start((), options).await?.run(std::future::pending()).await };
    std::thread::spawn(move || runtime.block_on(server));

    let open_link = move || async move {
        let mut link = ClientLink::connect(&address.to_string(), public_key, None).await?;
        measure_round_trip(&mut link).await.map(|_| link)
    };
    let mut established_link = open_link().await?;
    let (started_at, mut round_trips) = (Instant::now(), Vec::new());
    let burst_runtime = process::build_runtime()?;
    let burst = std::thread::spawn(move || {
        let links = futures_util::future::try_join_all((0..LINK_COUNT).map(|_| open_link()));
        burst_runtime.block_on(links).map(|links| (started_at.elapsed(), links, burst_runtime))
    });
    while !burst.is_finished() {
        round_trips.push(measure_round_trip(&mut established_link).await?);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let (elapsed, _links, runtime) = burst.join().expect("the burst does not panic")?;
    round_trips.sort();
    let (median, maximum) =
        (round_trips[round_trips.len() / 2], round_trips[round_trips.len() - 1]);
    println!(
        "{LINK_COUNT} links in {elapsed:.2?}; round trips meanwhile: median {median:.1?}, maximum {maximum:.1?}"
    );
    runtime.shutdown_background();
    Ok(())
}

async fn measure_round_trip(link: &mut ClientLink) -> Result<Duration, LinkClosed> {
    let started_at = Instant::now();
    link.send(LinkError::from_invalid_value("text", String::new()));
    link.receive().await.map(|_| started_at.elapsed())
}
