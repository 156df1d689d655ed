//! The relative links and the source paths in the Markdown files lead to existing files and headings.

use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

const GENERATED_DIRECTORIES: [&str; 3] = ["target", "dist", "node_modules"];

fn list_pages(directory: &Path) -> Vec<PathBuf> {
    let mut pages = Vec::new();
    for entry in directory.read_dir().unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        let is_skipped = name.starts_with('.') || GENERATED_DIRECTORIES.contains(&name.as_str());
        if name.ends_with(".md") {
            pages.push(entry.path());
        } else if entry.file_type().unwrap().is_dir() && !is_skipped {
            pages.extend(list_pages(&entry.path()));
        }
    }
    pages
}

fn parse_page(page: &Path) -> Vec<Event<'static>> {
    let text = std::fs::read_to_string(page).unwrap();
    Parser::new_ext(&text, Options::ENABLE_TABLES).map(Event::into_static).collect()
}

fn list_relative_links(page: &Path) -> impl Iterator<Item = String> {
    parse_page(page).into_iter().filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
            (!dest_url.contains(':')).then(|| dest_url.into_string())
        }
        _ => None,
    })
}

/// Returns the anchor that GitHub gives each heading.
fn list_anchors(page: &Path) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in parse_page(page) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                heading
                    .retain(|character| character.is_alphanumeric() || " -_".contains(character));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn is_resolvable(page: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { page.to_owned() } else { page.with_file_name(path) };
    target.exists()
        && (anchor.is_empty() || list_anchors(&target).iter().any(|name| name == anchor))
}

#[test]
fn every_relative_link_resolves() {
    let pages = list_pages("../..".as_ref());
    assert!(pages.iter().any(|page| page.ends_with("docs/runbooks/README.md")));
    let broken_links: Vec<_> = (pages.iter())
        .flat_map(|page| list_relative_links(page).map(move |link| (page, link)))
        .filter(|(page, link)| !is_resolvable(page, link))
        .map(|(page, link)| format!("{}: {link}", page.display()))
        .collect();
    assert!(broken_links.is_empty(), "broken links:\n{}", broken_links.join("\n"));
}

#[test]
fn every_source_path_of_the_architecture_page_exists() {
    let paths =
        Vec::from_iter(parse_page("../../docs/architecture.md".as_ref()).into_iter().filter_map(
            |event| match event {
                Event::Code(text) if text.contains("/src/") => Some(Path::new("..").join(&*text)),
                _ => None,
            },
        ));
    assert!(!paths.is_empty());
    for path in paths {
        assert!(path.exists(), "{} does not exist", path.display());
    }
}
