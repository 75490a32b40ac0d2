// Builds and updates DOM nodes. A string child always becomes a text node, so no value is parsed as markup.

const EVENT_PROPERTIES = ['onclick', 'oninput', 'onkeydown', 'onmousedown', 'onsubmit'];

/** `html.a({href}, 'text')` creates an element. The attributes are optional, and arrays of children are flattened. */
export const html = createFactories('http://www.w3.org/1999/xhtml');
export const svg = createFactories('http://www.w3.org/2000/svg');

function createFactories(namespace) {
  return new Proxy(
    {},
    {
      get:
        (_, tagName) =>
        (...children) =>
          createElement(namespace, tagName, children),
    },
  );
}

function createElement(namespace, tagName, children) {
  const element = document.createElementNS(namespace, tagName);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (EVENT_PROPERTIES.includes(name)) {
      element[name] = value;
    } else if (isPresent(value)) {
      element.setAttribute(name, value === true ? '' : value);
    }
  }
  element.append(...toNodes(children));
  return element;
}

/** Returns a `keydown` handler that runs `action` in place of the default action of `keys`. */
export function createKeyHandler(keys, action) {
  return (event) => {
    if (keys.includes(event.key)) {
      event.preventDefault();
      action();
    }
  };
}

/** Starts the browser's download of the Blob `content`. */
export function saveFile(fileName, content) {
  const href = URL.createObjectURL(content);
  html.a({ href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

function isPresent(value) {
  return value !== undefined && value !== null && value !== false;
}

/** An absent child becomes an empty text node, so that its siblings keep their indexes between renders. */
function toNodes(children) {
  return children
    .flat(Infinity)
    .map((child) => (child instanceof Node ? child : document.createTextNode(isPresent(child) ? child : '')));
}

/**
 * Makes the children of `parent` equal to `children`, keeping the nodes, and with them focus, input and scrolling. An
 * element with a `data-key` is reused only for that key, so that focus never passes to another item of a list.
 */
export function patchChildren(parent, ...children) {
  const nodes = toNodes(children);
  const nextKeys = new Set(nodes.map(getKey));
  [...parent.children].filter((child) => getKey(child) && !nextKeys.has(getKey(child))).forEach((child) => child.remove());
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.append(node);
    } else if (getKey(current) !== getKey(node)) {
      current.before(node);
    } else if (current.nodeName !== node.nodeName || current.id !== node.id) {
      current.replaceWith(node);
    } else if (node instanceof Element) {
      patchElement(current, node);
    } else if (current.data !== node.data) {
      current.data = node.data;
    }
  });
  while (parent.childNodes.length > nodes.length) {
    parent.lastChild.remove();
  }
}

function getKey(node) {
  return node.dataset?.key;
}

function patchElement(current, next) {
  // `showModal` sets this attribute of a dialog.
  next.toggleAttribute('open', current.hasAttribute('open'));
  for (const name of current.getAttributeNames().filter((name) => !next.hasAttribute(name))) {
    current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) {
      current.setAttribute(name, value);
    }
  }
  for (const name of EVENT_PROPERTIES) {
    current[name] = next[name];
  }
  patchChildren(current, [...next.childNodes]);
}
