//! The report as one self-contained page: latency and throughput over time, with the faults and
//! alerts marked. The charts are inline SVG, and the page has no script.

use std::collections::BTreeMap;

use super::text::{Table, format_milliseconds};
use super::{Report, Summary, compute_timeline_interval};
use crate::history::{SECOND, Time, convert_to_time};
use crate::scenario::Scenario;

const WIDTH: f64 = 1100.0;
const LEFT_MARGIN: f64 = 90.0;
const PLOT_HEIGHT: f64 = 220.0;
const LANE_HEIGHT: f64 = 20.0;
/// More lines than this would hide the data.
const MAX_FAULT_LINE_COUNT: usize = 40;
/// Distinguishable with the common forms of colour blindness.
const COLOURS: [&str; 6] = ["#0a7bc2", "#009e73", "#cc79a7", "#d55e00", "#56b4e9", "#8c8c8c"];

/// One traffic's line in a chart. A `None` value is infinite.
struct Series<'a> {
    traffic_index: usize,
    name: &'a str,
    is_median: bool,
    points: Vec<(Time, Option<f64>)>,
}

struct Timeline<'a> {
    summary: &'a Summary,
    end: Time,
    interval: Time,
}

pub fn render_html(scenario: &Scenario, summary: &Summary, report: &Report) -> String {
    let interval = compute_timeline_interval(scenario);
    let end = summary.end.max(convert_to_time(scenario.duration)).max(SECOND);
    let timeline = Timeline { summary, end, interval };
    let (mut latency, mut throughput, mut legend) = (Vec::new(), Vec::new(), String::new());
    for (traffic_index, traffic) in scenario.traffic.iter().enumerate() {
        let Some(totals) = summary.traffic.get(&traffic_index) else { continue };
        let name = traffic.name.as_str();
        let colour = COLOURS[traffic_index % COLOURS.len()];
        legend += &format!("<span><b style='color:{colour}'>■</b> {}</span> ", escape_text(name));
        for is_median in [true, false] {
            let points = totals.latency_timeline.iter().map(|(&time, histogram)| {
                let percentiles = histogram.compute_percentiles();
                (time, if is_median { percentiles.p50 } else { percentiles.p99 })
            });
            latency.push(Series { traffic_index, name, is_median, points: points.collect() });
        }
        let points = (0..end).step_by(interval as usize).map(|time| {
            let count = totals.delivery_timeline.get(&time).copied().unwrap_or(0);
            (time, Some((count as f64 * SECOND as f64 / interval as f64).round()))
        });
        throughput.push(Series { traffic_index, name, is_median: false, points: points.collect() });
    }
    format!(
        "<!doctype html>\n<html lang='en'>\n<meta charset='utf-8'>\n\
         <meta name='viewport' content='width=device-width'>\n\
         <title>{title}</title>\n<style>\n{style}</style>\n<h1 class='{verdict_class}'>{verdict}</h1>\n\
         <h2>Faults and alerts <small>faults yellow, alerts red</small></h2>\n{lanes}\n<p class='legend'>{legend}</p>\n\
         <h2>Latency in ms <small>by scheduled time: p99 solid, p50 dashed, × failed</small></h2>\n{latency}\n\
         <h2>Delivered messages per second</h2>\n{throughput}\n\
         <div class='tables'>{tables}</div>\n<pre>{findings}</pre>\n</html>\n",
        title = escape_text(&scenario.name),
        style = include_str!("timeline.css"),
        verdict_class = if report.passed { "passed" } else { "failed" },
        verdict = escape_text(&report.format_verdict()),
        lanes = timeline.render_lanes(),
        latency = timeline.render_chart(&latency, true),
        throughput = timeline.render_chart(&throughput, false),
        tables = report.build_tables().iter().map(render_table).collect::<String>(),
        findings = escape_text(&report.format_findings()),
    )
}

impl Timeline<'_> {
    fn compute_x(&self, time: Time) -> f64 {
        LEFT_MARGIN + (WIDTH - LEFT_MARGIN) * time.clamp(0, self.end) as f64 / self.end as f64
    }

    /// Draws one lane for each action and each kind of alert.
    fn render_lanes(&self) -> String {
        let mut lanes: BTreeMap<_, Vec<(Time, Time, String)>> = BTreeMap::new();
        for marker in &self.summary.markers {
            let action = marker.label.split(' ').next().unwrap_or_default();
            lanes.entry((false, action)).or_default().push((
                marker.time,
                marker.until,
                marker.label.clone(),
            ));
        }
        for (kind, counts) in &self.summary.alert_timeline {
            let bars = counts.iter().map(|(&time, count)| {
                (time, time + self.interval, format!("{count} {kind} alerts"))
            });
            lanes.insert((true, kind), bars.collect());
        }
        let mut content = String::new();
        for (index, ((is_alert, name), bars)) in lanes.iter().enumerate() {
            let y = index as f64 * LANE_HEIGHT + 4.0;
            content += &render_axis_label(y + 6.0, &escape_text(name));
            let class = if *is_alert { "alert" } else { "fault" };
            for (start, end, label) in bars {
                let x = self.compute_x(*start);
                let width = (self.compute_x(*end) - x).max(4.0);
                let title = format!("{}: {}", format_seconds(*start), escape_text(label));
                content += &format!(
                    "<rect class='{class}' x='{x:.1}' y='{y}' width='{width:.1}' height='12' rx='2'>\
                     <title>{title}</title></rect>"
                );
            }
        }
        self.render_frame(lanes.len() as f64 * LANE_HEIGHT, &content)
    }

    fn render_chart(&self, all_series: &[Series<'_>], is_logarithmic: bool) -> String {
        let values =
            || all_series.iter().flat_map(|series| &series.points).filter_map(|point| point.1);
        let maximum = values().fold(1.0, f64::max);
        let transform = |value: f64| if is_logarithmic { value.max(0.1).log10() } else { value };
        let ticks: Vec<f64> = if is_logarithmic {
            let lowest_exponent = transform(values().fold(1.0, f64::min)).floor() as i32;
            let highest_exponent = transform(maximum).floor() as i32 + 1;
            (lowest_exponent..=highest_exponent).map(|exponent| 10f64.powi(exponent)).collect()
        } else {
            let step = choose_tick_step(maximum / 4.0);
            (0..=(maximum / step).ceil() as u32).map(|index| f64::from(index) * step).collect()
        };
        let (bottom, top) = (transform(ticks[0]), transform(ticks[ticks.len() - 1]));
        let compute_y = |value: f64| PLOT_HEIGHT * (top - transform(value)) / (top - bottom);

        let mut content = String::new();
        for &tick in &ticks {
            let y = compute_y(tick);
            content += &format!("<path class='grid' d='M{LEFT_MARGIN} {y:.1}H{WIDTH}'/>");
            content += &render_axis_label(y, &tick.to_string());
        }
        if self.summary.markers.len() <= MAX_FAULT_LINE_COUNT {
            for marker in &self.summary.markers {
                let x = self.compute_x(marker.time);
                content += &format!("<path class='fault-start' d='M{x:.1} 0V{PLOT_HEIGHT}'/>");
            }
        }
        content.extend(all_series.iter().map(|series| self.render_series(series, compute_y)));
        self.render_frame(PLOT_HEIGHT, &content)
    }

    fn render_series(&self, series: &Series<'_>, compute_y: impl Fn(f64) -> f64) -> String {
        let colour = COLOURS[series.traffic_index % COLOURS.len()];
        let (mut line, mut crosses, mut points) = (String::new(), String::new(), String::new());
        let mut command = 'M';
        for &(time, value) in &series.points {
            let (x, y) = (self.compute_x(time + self.interval / 2), value.map_or(0.0, &compute_y));
            if value.is_some() {
                line += &format!("{command}{x:.1} {y:.1}h0");
            } else {
                crosses += &format!("M{x:.1} 0m-3 -3l6 6m0 -6l-6 6");
            }
            command = if value.is_some() { 'L' } else { 'M' };
            let (name, value) = (escape_text(series.name), format_milliseconds(value));
            points += &format!(
                "<circle class='point' cx='{x:.1}' cy='{y:.1}' r='4'><title>{name} at {}: {value}</title></circle>",
                format_seconds(time)
            );
        }
        let class = if series.is_median { "series median" } else { "series" };
        format!(
            "<path class='{class}' stroke='{colour}' d='{line}{crosses}'/><g color='{colour}'>{points}</g>"
        )
    }

    /// Puts the time axis behind `content`.
    fn render_frame(&self, height: f64, content: &str) -> String {
        let step = choose_tick_step(self.end as f64 / SECOND as f64 / 12.0) * SECOND as f64;
        let mut axis = String::new();
        for time in (0..=self.end).step_by(step as usize) {
            let (x, y) = (self.compute_x(time), height + 16.0);
            axis += &format!(
                "<path class='grid' d='M{x:.1} 0V{height}'/>\
                 <text x='{x:.1}' y='{y}' text-anchor='middle'>{}</text>",
                format_seconds(time)
            );
        }
        format!("<svg role='img' viewBox='0 -8 {WIDTH} {}'>{axis}{content}</svg>", height + 30.0)
    }
}

/// Returns the lowest of 1, 2, 5, 10, 20 and so on that is at least `minimum`.
fn choose_tick_step(minimum: f64) -> f64 {
    let magnitude = 10f64.powf(minimum.max(1.0).log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    steps.into_iter().find(|&step| step >= minimum).unwrap_or(10.0 * magnitude)
}

fn render_axis_label(y: f64, label: &str) -> String {
    format!("<text x='{}' y='{:.1}' text-anchor='end'>{label}</text>", LEFT_MARGIN - 8.0, y + 4.0)
}

fn render_table(table: &Table) -> String {
    let mut html = String::from("<table>");
    for (index, row) in table.iter().enumerate() {
        let tag = if index == 0 { "th" } else { "td" };
        html += "<tr>";
        html.extend(row.iter().map(|cell| format!("<{tag}>{}</{tag}>", escape_text(cell))));
        html += "</tr>\n";
    }
    html + "</table>"
}

fn format_seconds(time: Time) -> String {
    format!("{} s", (time as f64 / SECOND as f64 * 100.0).round() / 100.0)
}

/// Escapes text for an element's content. No attribute holds text from the scenario.
fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
