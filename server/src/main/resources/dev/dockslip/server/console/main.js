// Sign-in, and the choice of a page by the URL's fragment: #overview, #failures, #keys?type=T&where=W, #key?type=T&key=K or #search?key=K.

import { fetchJson, hasToken, removeToken, session, storeToken } from "./api.js";
import { createErrorText, formatKeyUrl } from "./elements.js";
import { createFailuresPage } from "./failures.js";
import { createKeyPage } from "./key.js";
import { createKeysPage } from "./keys.js";
import { navigateTo, restoreScrollPosition } from "./navigation.js";
import { createOverviewPage } from "./overview.js";
import { createSearchPage } from "./search.js";

const PAGES = new Map([["#failures", createFailuresPage], ["#key", createKeyPage], ["#keys", createKeysPage], ["#search", createSearchPage]]);

const SESSION_RETRY_MILLIS = 1000;

const main = document.querySelector("main");
const searchForm = document.querySelector("#search");
const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");
let pageController = new AbortController();

function showPage() {
  pageController.abort();
  pageController = new AbortController();
  const [name] = location.hash.split("?", 1);
  const parameters = new URLSearchParams(location.hash.slice(name.length));
  document.querySelectorAll("nav a").forEach((link) => {
    link.ariaCurrent = link.hash === (name || "#overview") ? "page" : null;
  });
  restoreScrollPosition(pageController.signal);
  try {
    main.replaceChildren(...(PAGES.get(name) ?? createOverviewPage)(pageController.signal, parameters));
  } catch (error) {
    main.replaceChildren(createErrorText(error.message));
  }
  const subject = name === "#key" ? `${parameters.get("key")} (${parameters.get("type")})` : main.querySelector("h1")?.textContent;
  document.title = subject ? `${subject} – Dockslip` : "Dockslip";
}

function showSignIn(message) {
  pageController.abort();
  removeEventListener("hashchange", showPage);
  removeToken();
  main.replaceChildren();
  document.title = "Dockslip";
  searchForm.hidden = signOutButton.hidden = true;
  signInForm.hidden = false;
  signInForm.querySelector(".error").textContent = message;
  signInForm.elements.token.focus();
}

async function startSession() {
  try {
    const { key_types } = await fetchJson("/v1/application");
    searchForm.elements.type.replaceChildren(new Option("Any type", ""), ...key_types.map((type) => new Option(type, type)));
  } catch (error) {
    if (error.status === 403) {
      showSignIn(error.message);
    } else if (error.status !== 401) {
      main.replaceChildren(createErrorText(error.message));
      setTimeout(startSession, SESSION_RETRY_MILLIS);
    }
    return;
  }
  signInForm.hidden = true;
  searchForm.hidden = false;
  signOutButton.hidden = !hasToken();
  addEventListener("hashchange", showPage);
  showPage();
}

session.addEventListener("unauthenticated", ({ detail }) => {
  if (hasToken() || signInForm.hidden) {
    showSignIn(hasToken() ? detail : "");
  }
});
signOutButton.addEventListener("click", () => showSignIn(""));
signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(signInForm.elements.token.value.trim());
  signInForm.reset();
  startSession();
});
searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const [type, key] = [searchForm.elements.type.value, searchForm.elements.key.value];
  navigateTo(type !== "" && key === key.trim() ? formatKeyUrl(type, key) : `#search?${new URLSearchParams({ type, key })}`);
});

startSession();
