import { setToken } from "../api.js";
import { renderBanner, renderForm } from "../components.js";
import { html } from "../dom.js";

/** @param {boolean} wasRejected */
export function renderSignIn(wasRejected) {
  return html(
    "main.sign-in",
    {},
    html(
      "div.card",
      {},
      html("img", { src: "console/logo.svg", alt: "" }),
      html("h1", {}, "Sign in to this hub"),
      html(
        "p.muted",
        {},
        "Paste the contents of ",
        html("code", {}, "secrets/admin.token"),
        ", or open the link that ",
        html("code", {}, "zoweave hub console"),
        " prints.",
      ),
      renderForm({ type: "password", label: "Admin token", action: "Sign in" }, setToken),
      wasRejected && renderBanner("error", "The hub rejected this token."),
    ),
  );
}
