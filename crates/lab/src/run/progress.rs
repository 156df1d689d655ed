//! Shows on stderr what a run is doing: a bar on a terminal, and one line per phase everywhere.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

pub(super) struct Phase {
    name: &'static str,
    pub bar: ProgressBar,
}

impl Phase {
    pub fn start(name: &'static str, total: u64) -> Self {
        let style =
            ProgressStyle::with_template("{prefix:22} {bar:40} {human_pos}/{human_len} {msg}");
        let bar = ProgressBar::new(total)
            .with_prefix(name)
            .with_style(style.expect("the template is valid"));
        bar.enable_steady_tick(Duration::from_millis(500));
        Self { name, bar }
    }

    pub fn finish(self) {
        self.bar.finish_and_clear();
        eprintln!("{}: {:.1} s", self.name, self.bar.elapsed().as_secs_f64());
    }
}
