//! Serves the files of `dashboard/src`, which are embedded in the binary and contain no data.

use asterism_http::build_response;
use axum::Router;
use axum::routing::get;

/// Expands to an array of `(URL path, media type, content)`.
macro_rules! embed_assets {
    ($($content_type:literal => [$($name:literal),* $(,)?],)*) => {
        [$($((
            concat!("/assets/", $name),
            $content_type,
            include_str!(concat!("../../dashboard/src/", $name)),
        ),)*)*]
    };
}

pub fn build_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let page = (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../dashboard/src/index.html"),
    );
    let assets = embed_assets! {
        "image/svg+xml" => ["icon.svg"],
        "text/css; charset=utf-8" => [
            "analysis.css", "base.css", "cluster.css", "components.css", "explore.css",
        ],
        "text/javascript; charset=utf-8" => [
            "actions.js", "api.js", "catalog.js", "chart.js", "cluster.js", "components.js",
            "dom.js", "explore.js", "figures.js", "format.js", "freshness.js", "health.js",
            "keyboard.js", "main.js", "next-steps.js", "rate.js", "refresh.js", "relays.js",
            "route.js", "shortcuts.js", "sidebar.js", "summary.js", "timeline.js", "trend.js",
            "histogram.js", "trend-search.js", "value.js", "value-table.js", "comparison.js",
            "filters.js", "statistics-trend.js", "schedules.js",
        ],
    };
    assets
        .into_iter()
        .chain([page])
        .fold(Router::new(), |router, (path, content_type, content)| {
            router.route(
                path,
                get(move || async move { build_response(content_type, content) }),
            )
        })
}
